"""Prints the most that a volunteer of `scenarios/archive.toml` has moved just before, and just after, it became ready.

The runner's `transfer_ratio` is from the first ready status. On loopback, another joiner of the same id copies a
whole slice between two polls. Run this beside `cistern-testnet run scenarios/archive.toml --work-dir DIRECTORY`, with
that directory.
"""

import json
import re
import sys
import time
from http.client import HTTPConnection, HTTPException
from pathlib import Path

VOLUNTEER_COUNT = 300
SLICE_BYTES = 25.8e6
POLL_INTERVAL_S = 0.05
TIMEOUT_S = 900


def fetch_transfer(log_path: Path) -> tuple[bool, float] | None:
    """Returns whether the node is ready, and its bytes in both directions over a slice, if it answers."""
    if not (match := re.search(r"api=(\S+)", log_path.read_text())):
        return None
    connection = HTTPConnection(match[1], timeout=1)
    try:
        connection.request("GET", "/v1/status")
        status = json.load(connection.getresponse())
    except (OSError, HTTPException, ValueError):
        return None
    finally:
        connection.close()
    return status["ready"], (status["downloaded_bytes"] + status["uploaded_bytes"]) / SLICE_BYTES


def main() -> None:
    unready_ratios: dict[Path, float] = {}
    ready_ratios: dict[Path, float] = {}
    deadline = time.monotonic() + TIMEOUT_S
    while len(ready_ratios) < VOLUNTEER_COUNT and time.monotonic() < deadline:
        for log_path in Path(sys.argv[1]).glob("nodes/volunteer.*/node.log"):
            if log_path not in ready_ratios and (transfer := fetch_transfer(log_path)):
                is_ready, ratio = transfer
                (ready_ratios if is_ready else unready_ratios)[log_path] = ratio
        time.sleep(POLL_INTERVAL_S)
    before, after = max(unready_ratios.values()), max(ready_ratios.values())
    print(f"{len(ready_ratios)} volunteers moved up to {before:.3f} slices before ready, and {after:.3f} after")


if __name__ == "__main__":
    main()
