"""One machine's disk stays full, or it cannot reach S3. Later nights and exports must go on."""

from random import Random

from .client import Client
from .crowded import S3Client
from .faults import fill_disk, recorded, strike
from .later import WAYS, Chain
from .network import address
from .node_exports import visible_text
from .s3 import BUCKET, PORT, Bucket
from .scenarios import FIRST, Scenario, expect, expect_table, follower
from .seeded import await_keepers
from .testbed import Testbed


def nights_go_on(change: str, kib_a_node: int) -> Scenario:
    """The fewer ranges fail on a node, the sooner it is tried again. So the tables are small."""

    def play(bed: Testbed, client: Client) -> None:
        chain = Chain(client, "shared", size=kib_a_node * len(bed.nodes) << 10)
        for node in 2 * bed.nodes:
            with strike(bed, fill_disk, node, Random(0)):
                chain.start(change)
                expect_table(client, "t", chain.job)
            await_keepers(bed, client)

    return play


def expect_export(client: Client, bucket: Bucket) -> None:
    client.run("node export", "export", "t", f"s3://{BUCKET}/out/x", "--format", "gzip", "--parts", 40)
    text = visible_text(client, bucket, "x")
    expect(text is not None and len(text) == client.cat("t")["bytes"], "the export is not whole")


def an_export_goes_on(bed: Testbed, client: Client) -> None:
    bucket = Bucket(bed.setup.out / "s3")
    Chain(client, "shared")
    with strike(bed, fill_disk, follower(bed), Random(0)):
        expect_export(client, bucket)


def without_s3(leader: bool) -> Scenario:
    def play(bed: Testbed, _: Client) -> None:
        client = S3Client(bed, Bucket(bed.setup.out / "s3"))
        client.submit("t", FIRST, "shared")
        node = bed.leader() if leader else follower(bed)
        rule = f"ip saddr {address(node.machine)} tcp dport {PORT} reject with tcp reset"
        with recorded(bed, "no_s3", [node.machine]), bed.network.filtering(rule):
            client.submit("t", FIRST, "shared", changes=("appended",))
            expect_export(client, client.bucket)

    return play


CASES: dict[str, Scenario] = {"one_disk_full_export": an_export_goes_on} | {
    f"one_disk_full_{change}_{kib}": nights_go_on(change, kib)
    for change in (*WAYS, "unchanged")
    for kib in (100, 400, 1000)
}
CASES |= {"one_without_s3_leader": without_s3(True), "one_without_s3_follower": without_s3(False)}
