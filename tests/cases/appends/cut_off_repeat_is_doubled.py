"""An append commits, and then its host is cut off from the leader. The script repeats it at once, with the
same request id. That repeat waits for the leader, within its patience, until the id has been forgotten. "A
repeat that begins within ten minutes adds nothing, however long it takes." In the control the cut is short.
The nodes keep ids for 20 s, except in the variant `unhurried`."""

import os
import subprocess
import time

from cases.rig.basics import shell
from cases.rig.inputs import write
from cases.rig.machines import MachineCluster


def show(control, unhurried=False, seconds=26):
    if not unhurried:
        os.environ["PREFIXSORT_HASTE"] = "30"
    c = MachineCluster(3)
    append = ("append", "live", write("new", [b"line\n"]), "--request-id", "batch-1", "--patience", "20m")
    c.must(*append)
    leader = c.config()["nodes"][c.leader_number()]["address"].split(":")[0]
    shell(
        "nft -f -",
        "add table inet t\nadd chain inet t i { type filter hook input priority 0; }\n"
        f"add rule inet t i ip saddr {leader} meta l4proto tcp drop\n",
    )
    repeat = subprocess.Popen(c.argv(*append), stderr=subprocess.PIPE, text=True)
    time.sleep(2 if control else 650 if unhurried else seconds)
    shell("nft flush chain inet t i")
    said = repeat.communicate(timeout=180)[1].strip()
    keys = c.keys("live")
    return keys != [b"line"], f"the repeat exits {repeat.returncode}: {said}; the table has {keys}"
