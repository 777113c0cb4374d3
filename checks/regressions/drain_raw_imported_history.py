"""The check of drain_imported_history.py with the default `--raw-imports`, under which importers keep history raw."""

from drain_imported_history import check_drain_imported_history
from harness import run_long_check

if __name__ == "__main__":
    run_long_check(lambda: check_drain_imported_history(has_raw_imports=True), 600)
