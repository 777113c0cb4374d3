"""Runs `cistern rebuild` in an empty data directory, with its output in a file or a pipe."""

import os
import random
import re
import select
import subprocess
import time
from pathlib import Path

from .events import OutputFile, PeakMemory, Rebuild
from .network import COMMAND_TIMEOUT_S, Environment, Node

POLL_INTERVAL_S = 0.05
# The consumer is slower than the node, so the pipe is full while the node reuses its buffers.
PIPE_READ_BYTES = 1 << 16
PIPE_READ_DELAY_S = 0.005
MAX_KILL_OFFSET_BYTES = 12 << 20


def read_peak_resident_bytes(process_id: int) -> int:
    """Returns 0 once the process has exited. `ru_maxrss` would include this process's memory before the `exec`."""
    match = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) << 10 if match else 0


class Newcomer:
    def __init__(
        self, environment: Environment, index: int, seed_peers: list[Node], timeout_s: int, memory_limit_bytes: int
    ) -> None:
        self._environment = environment
        self._node = Node(environment, index, has_output=False)
        self._memory_limit_bytes = memory_limit_bytes
        self._arguments = ["rebuild", "--timeout-s", str(timeout_s), "--memory-limit", str(memory_limit_bytes)]
        self._arguments += self._node.get_node_arguments(seed_peers)

    def rebuild_to_file(self, is_rebuildable: bool) -> None:
        start_s = time.time()
        path = self._node.data_directory.with_suffix(".blocks")
        exit_code, _ = self._run_process(["--output", str(path)])
        self._log_rebuild(start_s, is_rebuildable, exit_code, self._node.read_output(path))

    def rebuild_to_pipe(self, generator: random.Random) -> None:
        """Kills the first process in mid-stream, and starts a second at the consumer's next height."""
        kill_offset_bytes = generator.randint(1, MAX_KILL_OFFSET_BYTES)
        _, output = self._read_pipe(generator.choice([0, generator.randint(1, 100)]), kill_offset_bytes)
        self._environment.log.write_event(output)
        start_s = time.time()
        self._log_rebuild(start_s, True, *self._read_pipe(output.from_height + len(output.blocks), None))

    def _read_pipe(self, from_height: int, kill_offset_bytes: int | None) -> tuple[int, OutputFile]:
        exit_code, stream = self._run_process(["--output", "-", "--from-height", str(from_height)], kill_offset_bytes)
        return exit_code, OutputFile(self._node.name, *self._environment.parser.parse_stream(stream), from_height)

    def _log_rebuild(self, start_s: float, is_rebuildable: bool, exit_code: int, output: OutputFile) -> None:
        last_log_line = self._node.log_path.read_text().splitlines()[-1]
        self._environment.log.write_event(Rebuild(start_s, is_rebuildable, exit_code, last_log_line, output))

    def _run_process(self, arguments: list[str], kill_offset_bytes: int | None = None) -> tuple[int, bytes]:
        """Returns the exit code and all of standard output, including what a kill leaves in the pipe."""
        stream = bytearray()
        peak_bytes = 0
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        with self._node.run_in_background([*self._arguments, *arguments], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            while time.monotonic() < deadline_s:
                if process.returncode is None:
                    peak_bytes = max(peak_bytes, read_peak_resident_bytes(process.pid))
                if kill_offset_bytes is not None and len(stream) >= kill_offset_bytes:
                    process.kill()
                if select.select([process.stdout], [], [], POLL_INTERVAL_S)[0]:
                    if not (chunk := os.read(process.stdout.fileno(), PIPE_READ_BYTES)):
                        break
                    stream += chunk
                    time.sleep(PIPE_READ_DELAY_S)
            exit_code = process.wait(COMMAND_TIMEOUT_S)
        self._environment.log.write_event(PeakMemory(self._node.name, peak_bytes, self._memory_limit_bytes))
        return exit_code, bytes(stream)
