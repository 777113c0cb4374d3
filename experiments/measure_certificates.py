#!/usr/bin/env python3
"""Prints the CPU time of `import` and `rebuild` for a certificate of 101 signatures, and the verdict on a false one.

Usage: python3 experiments/measure_certificates.py CISTERN GENERATE_CHAIN [BLOCK_COUNT]

GENERATE_CHAIN is the `generate_chain` example of this release. CISTERN may also be release 0.2.0.
"""

import filecmp
import os
import re
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# The middle of the 51st signature in the record at height 0, which follows 84 bytes of header and a count.
SIGNATURE_OFFSET = 84 + 2 + 50 * 66 + 10


def measure_command(name: str, command: list[str], block_count: int) -> None:
    usage_before, started_at = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run(command, check=True, capture_output=True)
    elapsed_s, usage = time.monotonic() - started_at, resource.getrusage(resource.RUSAGE_CHILDREN)
    user_ms = (usage.ru_utime - usage_before.ru_utime) * 1000 / block_count
    system_ms = (usage.ru_stime - usage_before.ru_stime) * 1000 / block_count
    print(f"{name}: {elapsed_s:.2f} s, {user_ms + system_ms:.2f} CPU ms a certificate ({system_ms:.2f} in the kernel)")


def main() -> None:
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    binary, generator = map(os.path.abspath, sys.argv[1:3])
    block_count = int(sys.argv[3]) if sys.argv[3:] else 5000
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        options = "--ledger reference --certify-all --validator-count 151 --max-block-bytes 2000 --genesis genesis.toml"
        subprocess.run(
            [generator, *options.split(), "--output", "chain", "--block-count", str(block_count)],
            check=True,
            capture_output=True,
        )
        # Release 0.2.0 refuses a schedule. Without one, every block needs a certificate.
        genesis_path = Path("genesis.toml")
        genesis_path.write_text(re.sub(r"\[+certificates.*", "", genesis_path.read_text(), flags=re.DOTALL))

        def build_command(name: str, data_directory: str, arguments: str) -> list[str]:
            return [binary, name, "--genesis", "genesis.toml", "--data-dir", data_directory, *arguments.split()]

        measure_command("import", build_command("import", "source", "chain"), block_count)
        command = build_command("node", "source", "--listen 127.0.0.1:0 --api 127.0.0.1:0")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
            try:
                assert node.stderr is not None
                address = next(filter(None, (re.search(r"listen=(\S+)", line) for line in node.stderr)))[1]
                arguments = f"--peer {address} --until-height {block_count - 1} --output output --timeout-s 120"
                measure_command("rebuild", build_command("rebuild", "copy", arguments), block_count)
            finally:
                node.terminate()
        print("output is exact:", filecmp.cmp("chain", "output", shallow=False))
        stream = bytearray(Path("chain").read_bytes())
        stream[SIGNATURE_OFFSET] ^= 1
        Path("false").write_bytes(stream)
        result = subprocess.run(build_command("import", "refused", "false"), capture_output=True, text=True)
        print(f"false signature: exit {result.returncode}, {result.stderr.strip().splitlines()[-1]}")


if __name__ == "__main__":
    main()
