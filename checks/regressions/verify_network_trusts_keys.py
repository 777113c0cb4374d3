"""`verify --network` exits 0 only if every epoch is saved (P87).

One peer has stolen the only manifest key, and supplies false droplets to the honest volunteers. The archive's node then
stops. If `verify --archive` finds the epoch unsaved, `verify --network` must too. The control has no such peer, and
both must exit 0.
"""

from false_copy_support import ARCHIVE_PATH, start_copiers
from harness import Verdict, require_condition, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, UNSAVED_EXIT_CODE, run_verify


@use_tmpfs()
def check_verdicts() -> Verdict:
    _, archive, volunteers, false_slice_count = start_copiers()
    archive.stop_process()
    network_result = run_verify(archive.genesis_path, volunteers[0], "--network", "--until-epoch", 0)
    archive_result = run_verify(archive.genesis_path, volunteers[0], "--archive", ARCHIVE_PATH)
    expected_code = 0 if IS_CONTROL else UNSAVED_EXIT_CODE
    require_condition(archive_result.exit_code == expected_code, f"verify --archive: {archive_result}")
    return Verdict(
        network_result.exit_code == expected_code,
        f"{false_slice_count=}; verify --network: {network_result}; verify --archive: {archive_result}",
    )


if __name__ == "__main__":
    run_long_check(check_verdicts, 420)
