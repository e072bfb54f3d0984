"""A stand-in for S3 with one object, whose headers a case chooses, and a cluster that reads it."""

from s3_fixture import node_environment
from s3_stand_in import StandIn

from cases.rig.basics import AT_END
from cases.rig.local import LocalCluster

TEXT = b"".join(b"https://example.org/page/%07d\n" % n for n in range(200_000))
DAMAGED = TEXT.replace(b"page/0000007", b"pagd/0000007")
PART_SIZES = [5 << 20, len(TEXT) - (5 << 20)]


class OneObject:
    def __init__(self):
        self.server = AT_END.enter_context(StandIn())
        self.cluster = LocalCluster(3, inputs=["s3://b"], env=node_environment(self.server.endpoint))

    def submit(self, data, fields, part_sizes=()):
        """Returns the table's text, or None if the job fails for damage."""
        name = "b/keys.txt"
        self.server.objects[name], self.server.fields[name] = data, fields
        self.server.part_sizes[name] = part_sizes
        status, _, said = self.cluster.attempt("submit", "t", "--shared", "s3://b/*.txt")
        assert status == 0 or "keys.txt was damaged" in said, said
        return self.cluster.must("cat", "t") if status == 0 else None
