# The baseline

The baseline is commit `d449e942d7309881d2c4f1a474b264194de3cb56`, the first at which the main job runs. Later versions
are measured against it, alternately, on an otherwise idle virtual machine with 32 EPYC cores.

| Scenario | Three runs | Download ratio |
| --- | --- | --- |
| `fat-pipe.toml`, CPU s/GB | 2.52, 1.64, 1.63 | 1.010 |
| `fat-pipe.toml`, steady GB/s | 0.95, 1.19, 1.19 | |
| `home-link.toml`, slowest ready (limit 34.5 s) | 39.4, 37.9, 38.0 s | 1.031 to 1.033 |
| `poison.toml`, slowest ready (limit 18.0 s) | 20.9, 20.9, 19.4 s | 1.035 to 1.038 |
| `stampede.toml`, newcomers' p99 (limit 34.1 s; one run, host 93% busy) | 76.9 s | 1.097 |

The first run on a fresh machine is the slowest. At this commit, peers that stay silent or always answer `busy` can keep a
newcomer from ever becoming ready ([rebuild-scheduler](rebuild-scheduler.md)).
