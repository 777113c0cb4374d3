"""A follower must keep up with its seed over a link that has the capacity, also with the stock `net.core.rmem_max`.

The chain has one block of 2 MB each 500 ms, and the round trip is 200 ms. A namespace cannot set `net.core.rmem_max`,
so a preloaded library caps the follower's `SO_RCVBUF` likewise. The control has no such cap. Requires `cc`.
"""

import time
from pathlib import Path

from delay_link_support import LOCAL_IP_ADDRESS, REMOTE_IP_ADDRESS, create_remote_host
from harness import Chain, Node, Verdict, require_condition, run_check, run_tool, use_tmpfs
from network_support import IS_CONTROL, HostNode, Producer

ROUND_TRIP_MS = 200
OBSERVATION_S = 40
BUFFER_CAP_SOURCE = """
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    static const int max_bytes = 212992;
    if (level == SOL_SOCKET && name == SO_RCVBUF && *(const int *)value > max_bytes) value = &max_bytes;
    return syscall(SYS_setsockopt, descriptor, level, name, value, length);
}
"""


def check_follower_lag() -> Verdict:
    rmem_max = int(Path("/proc/sys/net/core/rmem_max").read_text())
    require_condition(not IS_CONTROL or rmem_max >= 4 << 20, f"the control needs an rmem_max of 4 MiB, not {rmem_max}")
    with use_tmpfs():
        Path("buffer_cap.c").write_text(BUFFER_CAP_SOURCE)
        run_tool("cc", "-shared", "-fPIC", "-o", "buffer_cap.so", "buffer_cap.c")
        environment = {} if IS_CONTROL else {"LD_PRELOAD": str(Path("buffer_cap.so").resolve())}
        remote = create_remote_host(ROUND_TRIP_MS)
        chain = Chain(body_bytes=2_000_000, block_interval_ms=500).generate_history(1)
        seed = HostNode(remote, chain.genesis_path, listen_address=f"{REMOTE_IP_ADDRESS}:7410")
        seed.start_process().require_status().load_blocks(chain, chain.heights)
        follower = Node(chain.genesis_path, [seed.listen_address], listen_address=f"{LOCAL_IP_ADDRESS}:7410")
        follower.start_process("--memory-limit", "1GiB", environment=environment)
        Producer(chain, seed).start_thread()
        follower.require_status(ready=True)
        time.sleep(OBSERVATION_S)
        status = follower.get_status()
        lag = seed.get_status()["held_height"] - status["held_height"]
        return Verdict(status["ready"], f"{lag=} blocks, {follower.format_status('ready', 'not_ready_reason')}")


if __name__ == "__main__":
    run_check(check_follower_lag)
