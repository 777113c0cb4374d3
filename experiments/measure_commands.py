#!/usr/bin/env python3
"""Times the commands that move a whole block stream of the reference ledger, with all processes on the caller's cores.

Usage: taskset -c 0,1 python3 experiments/measure_commands.py CISTERN GENESIS STREAM [CASE...]

To create an input whose bodies have 225 KB on average:

    cargo run --release -p cistern-ledger --example generate_chain -- --ledger reference --certify-all \\
        --max-block-bytes 450000 --block-count 14000 --genesis genesis.toml --output chain.blocks

The cases are `import` and `node`. The second submits the stream to a new node, reads it back, rebuilds it into a pipe
and a file from that node's raw blocks, and verifies that node's directory. `local -` writes its stored blocks to a
pipe, and `library` reads them with the example `library-stream`, if `$LIBRARY_STREAM` is its path. It needs `curl`, and
disk space for four copies of the stream.
"""

import http.client
import mmap
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO

HEADER_BYTES = 84
SIGNATURE_ENTRY_BYTES = 66
REQUEST_BYTES = 32 << 20


def split_requests(stream: memoryview) -> tuple[list[tuple[int, int]], int]:
    """Returns the (start, end) of each request, and the block count. Each record must have a certificate."""
    ranges, start, end, block_count = [], 0, 0, 0
    while end < len(stream):
        (body_length,) = struct.unpack_from("<I", stream, end + 16)
        (signature_count,) = struct.unpack_from("<H", stream, end + HEADER_BYTES)
        end += HEADER_BYTES + 2 + signature_count * SIGNATURE_ENTRY_BYTES + body_length
        block_count += 1
        if end - start >= REQUEST_BYTES or end == len(stream):
            ranges.append((start, end))
            start = end
    return ranges, block_count


class Benchmark:
    def __init__(self, binary: str, genesis_path: str, stream_path: str, directory: str) -> None:
        self.binary, self.genesis_path, self.stream_path, self.directory = binary, genesis_path, stream_path, directory
        with open(stream_path, "rb") as file:
            self.stream = memoryview(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ))
        self.request_ranges, self.block_count = split_requests(self.stream)

    @contextmanager
    def measure_time(self, name: str) -> Iterator[None]:
        started_at = time.monotonic()
        yield
        elapsed_s = time.monotonic() - started_at
        print(f"{name:<12} {len(self.stream) / 1e9 / elapsed_s:6.3f} GB/s {self.block_count / elapsed_s:6.0f} blocks/s")

    def build_command(self, name: str, data_name: str, *arguments: str) -> list[str]:
        data_directory = os.path.join(self.directory, data_name)
        return [self.binary, name, "--genesis", self.genesis_path, "--data-dir", data_directory, *arguments]

    def run_command(self, *arguments: str, stdin: IO[bytes] | None = None) -> None:
        result = subprocess.run(self.build_command(*arguments), stdin=stdin, capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(result.stderr)

    def read_output(self, *arguments: str) -> None:
        command = self.build_command("rebuild", *arguments, "-")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as rebuild:
            subprocess.run(["cat"], stdin=rebuild.stdout, stdout=subprocess.DEVNULL, check=True)
        if rebuild.returncode != 0:
            sys.exit(f"rebuild exited with {rebuild.returncode}")

    def measure_import(self) -> None:
        with self.measure_time("import FILE"):
            self.run_command("import", "file", self.stream_path)
        with self.measure_time("import -"), subprocess.Popen(["cat", self.stream_path], stdout=subprocess.PIPE) as cat:
            self.run_command("import", "pipe", "-", stdin=cat.stdout)

    def measure_node(self) -> None:
        command = self.build_command("node", "node", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
        output_path = os.path.join(self.directory, "output")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
            try:
                assert node.stderr is not None
                matches = (re.search(r"listen=(\S+) api=(\S+)", line) for line in node.stderr)
                peer_address, api_address = next(filter(None, matches)).groups()
                with self.measure_time("POST"):
                    self.submit_blocks(api_address)
                with self.measure_time("GET"):
                    subprocess.run(["curl", "-sfo", os.devnull, f"http://{api_address}/v1/blocks?from=0"], check=True)
                arguments = ["--peer", peer_address, "--until-height", str(self.block_count - 1), "--output"]
                with self.measure_time("rebuild -"):
                    self.read_output("pipe", *arguments)
                with self.measure_time("local -"):
                    self.read_output("pipe", *arguments)
                if library_binary := os.environ.get("LIBRARY_STREAM"):
                    with self.measure_time("library"):
                        library_command = [library_binary, self.genesis_path, os.path.join(self.directory, "pipe")]
                        assert int(subprocess.check_output(library_command)) == len(self.stream)
                with self.measure_time("rebuild FILE"):
                    self.run_command("rebuild", "file", *arguments, output_path)
            finally:
                node.terminate()
        with self.measure_time("verify"):
            self.run_command("verify", "node")

    def submit_blocks(self, api_address: str) -> None:
        connection = http.client.HTTPConnection(api_address)
        for start, end in self.request_ranges:
            connection.request("POST", "/v1/blocks", self.stream[start:end])
            response = connection.getresponse()
            text = response.read()
            if response.status != 200:
                sys.exit(f"POST /v1/blocks returned {response.status}: {text!r}")


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    binary, genesis_path, stream_path = sys.argv[1:4]
    for case in sys.argv[4:] or ["import", "node"]:
        with tempfile.TemporaryDirectory() as directory:
            benchmark = Benchmark(binary, genesis_path, stream_path, directory)
            {"import": benchmark.measure_import, "node": benchmark.measure_node}[case]()


if __name__ == "__main__":
    main()
