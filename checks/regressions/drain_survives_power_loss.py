"""A successor that loses power the moment that `cistern drain` has exited 0 still returns every block and certificate.

Requires loop devices and `mkfs.ext4`.
"""

from pathlib import Path

from disk_support import Ext4Image
from durability_support import retire_node
from harness import Chain, Node, Verdict, run_long_check, start_source_node


def check_power_loss() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=100_000).generate_history(40)
    holder, successor = start_source_node(chain), Node(chain.genesis_path)
    image = Ext4Image(Path("image"), Path("volume"), 256 << 20).mount()
    successor.data_directory = image.mount_path / "data"
    retire_node(holder, [successor.start_process().require_status()])
    image.shut_down()
    successor.kill_process()
    image.unmount()
    image.mount()
    successor.start_process().require_status()
    response = successor.send_request("GET", f"/v1/blocks?from=0&until={chain.heights[-1]}", timeout_s=20)
    expected_records = chain.encode_records(chain.heights)
    return Verdict(
        response.body == expected_records,
        f"status {response.status_code}, {len(response.body)} of {len(expected_records)} bytes, error={response.error}",
    )


if __name__ == "__main__":
    run_long_check(check_power_loss)
