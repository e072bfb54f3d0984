"""`diff` while machines fail."""

import os
import subprocess
from random import Random

from ..sorted_keys import changes, without_takedown_lines
from .client import Client
from .faults import Fault, cut_off, kill_machine, pause_node, rot_data, strike
from .inputs import make_keys
from .scenarios import Scenario, expect
from .testbed import Testbed

SIZE = 8 << 20


def struck_in_a_diff(fault: Fault, takes_down: bool = False) -> Scenario:
    def play(bed: Testbed, client: Client) -> None:
        first, night, dice = ("url", 40, SIZE), ("url", 41, SIZE // 20), Random(0)
        old, new = make_keys(first), make_keys(night)
        gone = set(old[::200])
        client.submit("t", first, "local", "--mirror", "before-commit")
        client.merge("t", night, "shared", removed=sorted(gone))
        hidden = {*old[::400], *new[::3]} if takes_down else set()
        if hidden:
            client.take_down("t", [], sorted(hidden))
        old, new = ([key for key in keys if key not in hidden] for keys in (old, new))
        expected = changes(old, [key for key in old + new if key not in gone])
        words = [str(bed.setup.binary), "diff", "t@1", "t@2", "--cluster", str(bed.file)]

        sent = bed.network.sent_bytes()
        whole = subprocess.check_output(words, timeout=120)
        expect(without_takedown_lines(whole) == expected, "a wrong diff")
        expect(bed.network.sent_bytes() - sent < SIZE / 8, "a diff read more than the deltas")
        for node in bed.nodes[:3]:
            with subprocess.Popen(words, stdout=subprocess.PIPE) as diff:
                assert diff.stdout
                begun = os.read(diff.stdout.fileno(), 1)  # its full pipe now holds it up
                with strike(bed, fault, node, dice):
                    printed = begun + diff.communicate(timeout=120)[0]
            expect(diff.returncode == 0 and printed == whole, f"a wrong diff without {node.name}")
            client.await_everyone()
            client.run("verify", "verify", "t", must_succeed=False)
            client.await_two_copies()

    return play


CASES = {
    f"diff_{fault.__name__}": struck_in_a_diff(fault)
    for fault in (kill_machine, pause_node, cut_off, rot_data)
}
CASES["diff_with_a_takedown"] = struck_in_a_diff(kill_machine, takes_down=True)
