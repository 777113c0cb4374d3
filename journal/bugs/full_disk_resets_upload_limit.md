# A node exceeded its monthly upload limit

**Found by.** A model that tested the failures of other systems' field reports. The model that checks the promises found the last
row.

**Symptom.** Each trigger below let the uploads exceed `--monthly-upload-limit`.

**Fix.** The meter gives the transport a quota, which each write checks.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A restart on a full disk | The atomic replacement of `blobs/uploads` needs a new file. | After that fails, the blob and a copy are overwritten in place. |
| Any failed or late save | The count was saved after the upload. | It is saved in advance, and payloads wait for that. |
| A start with a wrong date | The wall clock selected the counted days. | The meter has its own clock. It advances while the node runs, and is set only to a time that the kernel or most peers confirm. Uploads since the last confirmation move to the new day. |
| Responses between two counts | The sockets took them all, so small limits reserved up to half. | Payloads end exactly at 15/16 of any limit. |
| 4.4 MB against 3 among 230 nodes | The node's own requests and announcements continued beyond the limit. | Just below the limit, the transport sends nothing. Dials wait instead of failing, so no address is forgotten. |

**What failed.** A node that sends nothing needs peers to learn that a long stop has ended its month, so half of the last
bytes are kept for that. At first any later date released them. `own_traffic_exceeds_upload_limit.py` showed that one start with a
wrong date then used them up. They now need a date by which the limit has lapsed, and that no peers have contradicted.

**Rejected.** A field of the superblock needs no free space either, but fbac5cc6 would take such a superblock for damaged after a
rollback. The clock confirmation of readiness only excludes a time that is too early, and a date in the future does the harm here.

**Cost.** A node whose own requests use up the last sixteenth has no peers, and follows no blocks, until old days leave the count;
a drain overrides that. Limits under 512 MiB reach that sooner, since their reserve was larger. A crash counts up to 1/64 of the
limit too much. A node that cannot save its count, as on a full copy-on-write file system, serves nothing. If nobody confirms its
date, only the time in which it runs counts.

**Tests.** `upload_meter/tests.rs`, `blob_is_overwritten_durably_on_a_full_disk`,
`payloads_and_then_all_traffic_end_at_the_upload_quota`, and `checks/regressions/full_disk_resets_upload_limit.py`.
`node_at_its_monthly_upload_limit…` requires 15/16 of 8 MiB again.
