"""One machine's disk stays full. That is one machine at fault, so later nights and exports must go on."""

from random import Random

from .client import Client
from .faults import fill_disk, strike
from .later import WAYS, Chain
from .node_exports import visible_text
from .s3 import BUCKET, Bucket
from .scenarios import Scenario, expect, expect_table, follower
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


def an_export_goes_on(bed: Testbed, client: Client) -> None:
    bucket = Bucket(bed.setup.out / "s3")
    Chain(client, "shared")
    with strike(bed, fill_disk, follower(bed), Random(0)):
        client.run("node export", "export", "t", f"s3://{BUCKET}/out/x", "--format", "gzip", "--parts", 40)
    text = visible_text(client, bucket, "x")
    expect(text is not None and len(text) == client.cat("t")["bytes"], "the export is not whole")


CASES: dict[str, Scenario] = {"one_disk_full_export": an_export_goes_on} | {
    f"one_disk_full_{change}_{kib}": nights_go_on(change, kib)
    for change in (*WAYS, "unchanged")
    for kib in (100, 400, 1000)
}
