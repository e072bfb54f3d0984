"""Asks cat for a part whose number is padded with zeros, as in an export's file names."""

from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", "--part-size", "64K", stdin=b"".join(b"%099d\n" % n for n in range(20000)))
    parts = [cluster.run("cat", "t", "--part", str(number)).stdout for number in range(11)]
    text = "10" if control else "00010"
    done = cluster.run("cat", "t", "--part", text, check=False)
    if done.returncode != 0:
        return False, f"--part {text} was refused"
    return done.stdout != parts[
        10
    ], f"--part {text} printed part {parts.index(done.stdout)}, and exited with 0"
