"""A merge commits, a machine dies and is drained, and the very same command is retried."""

from cases.rig.hosts import HostCluster
from cases.rig.inputs import local_files, sorted_lines


def show(control):
    c = HostCluster(4)
    keys, pattern = local_files()
    c.put("index", [b"first\n"])
    night = ("merge", "index", "--local", pattern, "--mirror", "before-commit", "--request-id")
    c.must(*night, "tonight")
    c.stop(3, kill=True)
    if not control:
        c.must("cluster", "drain", "n3", show=True)
    code, _, said = c.attempt(*night, "tonight", show=True)
    if code == 0 or "use another id" not in said:
        return c.must("cat", "index") != sorted_lines(keys + [b"first\n"]), f"the retry exits {code}"
    c.attempt(*night, "tonight-again", show=True)  # as the message advises
    count = len(c.must("cat", "index").splitlines())
    return (
        True,
        f'the same command is refused as "other input"; with another '
        f"id, as advised, the table has {count} keys of {len(keys) + 1}",
    )
