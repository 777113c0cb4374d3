"""The old signer can be retired after a key replacement, also if a further node has only slices (P13, P21, P23).

As `key_replacement_stalls_drain`, with a node that joins while the archive runs. Half of the successor's peers then
keep history raw.
"""

from harness import run_long_check
from key_replacement_stalls_drain import check_drain

if __name__ == "__main__":
    run_long_check(lambda: check_drain(joiner_count=1))
