"""A node without AES instructions prefers ChaCha20, and still exchanges blocks with release 0.2.0, which has only AES.

Requires CISTERN_RELEASED_BINARIES, the binary directory of commit 6f1e2f3. The instructions are masked only on x86-64.
"""

import itertools
import os

from harness import Chain, CustomCommandNode, Verdict, run_check

# Clears the bits of AES-NI and PCLMULQDQ.
MASKED_ENVIRONMENT = {"OPENSSL_ia32cap": "~0x200000200000000"}
KINDS = ("released", "masked", "unmasked")


def start_node(chain: Chain, kind: str, *seed_addresses: str) -> CustomCommandNode:
    node = CustomCommandNode(chain.genesis_path, seed_addresses)
    if kind == "released":
        node.set_base_command(os.environ["CISTERN_RELEASED_BINARIES"] + "/cistern")
    return node.start_process(environment=MASKED_ENVIRONMENT if kind == "masked" else None).require_status()


def check_transfers() -> Verdict:
    chain, results = Chain(body_bytes=300_000).generate_history(5), {}
    for server_kind, client_kind in itertools.product(KINDS, repeat=2):
        if "masked" not in (server_kind, client_kind):
            continue
        server = start_node(chain, server_kind).load_blocks(chain, chain.heights)
        client = start_node(chain, client_kind, server.listen_address).require_status(held_height=chain.heights[-1])
        comparison = client.read_blocks(chain, chain.heights)
        results[f"{client_kind} dials {server_kind}"] = comparison.is_complete(len(chain.heights))
        server.kill_process()
        client.kill_process()
    return Verdict(all(results.values()), f"whether the blocks are exact: {results}")


if __name__ == "__main__":
    run_check(check_transfers)
