"""A host is added while n0 is down. n0 returns with the record of its cluster file damaged, so it cannot even
fetch the new one. The added host comes to lead, and a `--local` job is submitted at once. In the control the
record is sound.

The job commits all keys, or fails soon after its patience and names n0."""

from pathlib import Path

from cases.membership.stale_node_under_added_leader import night_under_added_leader


def show(control):
    status, said, is_whole = night_under_added_leader(
        lambda folder: control or Path(folder, "secrets", "installed").write_bytes(b"\xff" * 100)
    )
    return not (is_whole or status == 1 and "n0" in said), f"submit exits {status}: {said[-200:]}"
