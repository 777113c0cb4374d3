"""A volume that covers the directory of a stopped node is a replaced disk: reads get 503 until the node has caught up.

One volume is empty, and one has an earlier state of the directory. The node's only peer is down at first.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check, run_tool, start_source_node


def check_volume(chain: Chain, volume_heights: range) -> Verdict:
    volume, mount_point = Path(f"volume-{len(volume_heights)}"), Path(f"mount-{len(volume_heights)}")
    volume.mkdir()
    mount_point.mkdir()
    node, peer = Node(chain.genesis_path), start_source_node(chain)
    peer.stop_process()
    if volume_heights:
        node.data_directory = volume / "data"
        node.start_process().require_status().load_blocks(chain, volume_heights).stop_process()
    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    run_tool("mount", "--bind", volume, mount_point)

    node.seed_addresses = [peer.listen_address]
    node.start_process().require_status()
    paths = ("/v1/blocks/{0}", "/v1/blocks/{0}/proof", "/v1/blocks?from={0}", "/v1/blocks?from={0}&until={0}")
    hidden_heights = chain.heights[len(volume_heights) :]
    codes = {node.send_request("GET", path.format(height)).status_code for path in paths for height in hidden_heights}
    peer.start_process()
    node.require_status(ready=True, held_height=chain.heights[-1])
    is_complete = node.read_blocks(chain, chain.heights).is_complete(len(chain.blocks))
    later_codes = {node.send_request("GET", path.format(len(chain.blocks))).status_code for path in paths}
    return Verdict(codes == {503} and is_complete and later_codes == {404}, f"{codes=}, {is_complete=}, {later_codes=}")


def check_volumes() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(60)
    verdicts = [check_volume(chain, range(block_count)) for block_count in (0, 10)]
    return Verdict(
        all(verdict.is_correct for verdict in verdicts), "; ".join(verdict.observation for verdict in verdicts)
    )


if __name__ == "__main__":
    run_check(check_volumes)
