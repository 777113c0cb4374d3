#!/usr/bin/env bash
# Prints the CPU time of a newcomer behind 100 Mbit/s with packets of 1,500 bytes. Requires root.
# Usage: experiments/measure_slow_link.sh [--perf newcomer FILE] TESTNET_BINARY
set -euo pipefail
directory=$(dirname "$0")
if (($$ != 1)); then exec unshare --net --pid --fork --mount-proc --kill-child bash "$0" "$@"; fi

ip link set lo mtu 1500 up
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 1500
# A buffer of 55 ms.
tc qdisc add dev lo parent 1:1 bfifo limit 690k
# The address range of node 200, the newcomer.
tc filter add dev lo parent 1: protocol ip u32 match ip dst 127.201.0.0/24 flowid 1:1
python3 "$directory/profile_rebuild.py" "$@" "$directory/slow-link.toml"
