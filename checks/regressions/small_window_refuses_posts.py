"""Fast clients whose bodies exceed the space for bodies must wait, and not get 503.

Four clients each post 16 MB at once over an otherwise idle link with a round trip of 10 ms, to a node with
`--memory-limit 128MiB` and `--api-request-limit 16MiB`. In the control the node has `--memory-limit 4GiB`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from delay_link_support import LOCAL_IP_ADDRESS, create_remote_host
from harness import Chain, Node, Verdict, run_check, use_tmpfs
from network_support import IS_CONTROL

CLIENT_COUNT = 4
ROUND_TRIP_MS = 10


def check_status_codes() -> Verdict:
    with use_tmpfs():
        client_host = create_remote_host(ROUND_TRIP_MS)
        chain = Chain(body_bytes=2_000_000).generate_history(8)
        records = chain.encode_records(chain.heights)
        node = Node(chain.genesis_path)
        node.api_host, node.api_address = LOCAL_IP_ADDRESS, f"{LOCAL_IP_ADDRESS}:{node.api_port}"
        options = ["--memory-limit", "4GiB" if IS_CONTROL else "128MiB", "--api-request-limit", "16MiB"]
        node.start_process(*options).require_status()

        def post_records(_: int) -> int | str | None:
            with client_host.enter_namespace():
                response = node.send_request("POST", "/v1/blocks", records, 100)
            return response.status_code or response.error

        start_time = time.monotonic()
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = list(executor.map(post_records, range(CLIENT_COUNT)))
    return Verdict(set(results) == {200}, f"{results=}, elapsed_s={time.monotonic() - start_time:.1f}")


if __name__ == "__main__":
    run_check(check_status_codes)
