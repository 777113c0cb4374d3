# A survey kept the shards of every connection

**Found by** a model that tested liars.

**Symptom.** One host that reconnected and sent a shard of a new root each time took a node to 490 MiB under a limit of 128.

**Cause.** A survey kept every response until it ended, also those of closed connections.

**Fix.** A survey holds 18 MiB, which is more than 64 of the largest responses, and a 32nd of the memory limit. Beyond that it
first frees the data of all but 64 distinct shards of each root; their senders still count as holders. It then drops the
largest responses of the subnets that sent the most. Dropping all closed connections instead would lose honest shards, and
would not bound hundreds of open ones.

**Cost.** Where honest responses are well over 32 KiB, a hundred or more lying subnets that send slightly smaller ones can
make a survey drop honest ones. A higher `--memory-limit` raises that number.

**Tests.** `large_responses_of_one_host_do_not_prevent_a_prune` and `checks/regressions/survey_memory.py`.
