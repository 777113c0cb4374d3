"""As import_restoration_memory.py, but the restoring `import` reads a pipe."""

from harness import run_long_check
from import_restoration_memory import check_import_restoration_memory

if __name__ == "__main__":
    run_long_check(lambda: check_import_restoration_memory(is_piped=True))
