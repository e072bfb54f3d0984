"""Passes an empty value as --option=, which is what a script passes if its variable is empty."""

from cases.rig.local import LocalCluster


def show(control):
    def empty(option):  # the control gives it as a word of its own
        return [option, ""] if control else [option + "="]

    wrong = []
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=b"a\nb\nc\nd\n")
    done = cluster.run("cat", "t", *empty("--from"), "--to=c", check=False)
    if done.returncode == 0 and done.stdout != b"a\nb\n":
        wrong.append(f"cat --from= --to=c printed {done.stdout!r}")

    done = cluster.run("takedown", "add", "t", *empty("--reason"), "--prefix=a", "--prefix=b", check=False)
    keys = cluster.run("cat", "t").stdout
    if done.returncode == 0 and keys != b"c\nd\n":
        wrong.append(f"after takedown add --reason= --prefix=a --prefix=b, cat printed {keys!r}")

    cluster.run("submit", "u", stdin=b"a\nb\nc\nd\n")
    if (
        cluster.run(
            "submit", "u", *empty("--request-id"), "--max-shrink=5", stdin=b"a\n", check=False
        ).returncode
        == 0
    ):
        wrong.append("submit --request-id= --max-shrink=5 dropped 75% of the keys")
    return bool(wrong), "; ".join(wrong) or "each command did as asked, or was refused"
