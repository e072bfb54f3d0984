"""One copy of an older kept version rots. `verify t` "checks every copy", and passes. Then the other holder
is destroyed, and that version cannot be read. In the control, nothing rots."""

from cases.copies._keys import keys
from cases.rig.basics import until
from cases.rig.disks import flip
from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster, copies, node_of


def show(control):
    c = LocalCluster(4)
    job = c.detach("submit", "t", write("first", 1), "--mirror", "before-commit")
    c.must("submit", "t", write("second", 2), "--mirror", "before-commit")
    until(lambda: not copies("source-*") and not copies("spare-*"), "the spread copies to go")
    one, other = next(iter(copies(job=job).values()))
    if not control:
        flip(one)
    until(lambda: c.attempt("verify", "t")[0] == 0, "verify to pass")
    until(lambda: not any(v["at_risk"] for v in c.json("versions", "t", "--json")["versions"]), "two copies")
    c.destroy_machine(node_of(other))
    status, out, said = c.attempt("cat", "t@1")
    return out != sorted_text(keys(1, 50_000)), f"verify passed; then cat t@1 exits {status}: {said[-200:]}"


def write(name, seed):
    with open(name, "wb") as file:
        file.write(keys(seed, 50_000))
    return name
