"""`verify` reports a manifest draft that fails its checksum. The draft holds signatures that got a 200.

With CISTERN_CONTROL=1, a quorum signs, so the damaged file is a manifest.
"""

from pathlib import Path

from blake3 import blake3
from harness import Chain, Node, Verdict, flip_bit, get_binary_path, list_files, require_condition, run_check
from operator_support import IS_CONTROL, run_command


def check_verify() -> Verdict:
    chain = Chain(body_bytes=262_144, epoch_bytes=32 << 20).generate_history(130)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    node = Node(chain.genesis_path).import_archive(archive_path, 17).start_process().require_status()
    command = [get_binary_path(), "sign-manifests", "--genesis", str(chain.genesis_path), "--api", node.api_address]
    for index in range(3 if IS_CONTROL else 1):
        Path(f"{index}.key").write_text(blake3(b"validator %d" % index).hexdigest())
        command += ["--key", f"{index}.key"]
    sign_result = run_command([*command, str(archive_path)])
    require_condition(sign_result.exit_code == 0, f"sign-manifests: {sign_result}")
    node.stop_process()
    flip_bit(list_files(node.data_directory, "*.manifest" if IS_CONTROL else "*.draft")[0], 1000)
    result = node.run_verify()
    return Verdict(result.exit_code == 1, f"verify: {result}")


if __name__ == "__main__":
    run_check(check_verify)
