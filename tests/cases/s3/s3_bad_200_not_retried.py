"""One answer in each command has status 200 and a broken body. In the control that answer has status 500."""

from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import s3_env, start_s3

ERROR = (
    b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>InternalError</Code><Message>Try '
    b"again</Message></Error>"
)


def show(control):
    minio, proxy = start_s3()
    cluster = LocalCluster(
        4, memory="256M", inputs=["s3://crawl/in"], outputs=["s3://crawl/out"], env=s3_env(proxy, signed=True)
    )
    for number in range(4):
        minio.put(f"in/{number}", url_text(str(number), 5000))
    cluster.must("submit", "t", "--shared", "s3://crawl/in/*")

    def submit(name):
        return ["submit", name, "--shared", "s3://crawl/in/*"]

    cases = [
        ("a listing that is cut short", "list-type=", lambda text: text[: len(text) // 2], submit("a")),
        ("an empty listing body", "list-type=", lambda text: b"", submit("b")),
        ("InternalError for a listing", "list-type=", lambda text: ERROR, submit("c")),
        (
            "InternalError for a new upload",
            "?uploads=",
            lambda text: ERROR,
            ["export", "t", "s3://crawl/out/a"],
        ),
    ]
    failed = []
    for name, mark, spoil, words in cases:
        left = [1]

        def meddle(request):
            status, fields, text = request.forward()
            if mark in request.path and left and left.pop():
                return 500 if control else 200, fields, spoil(text)
            return status, fields, text

        proxy.meddle = meddle
        status, _, said = cluster.attempt(*words)
        if left:
            raise RuntimeError("the proxy never saw " + mark)
        print(f"{name}: exit {status}: {said.splitlines()[-1]}")
        if status != 0:
            failed.append(name)
    if failed:
        return True, f"one bad answer ended the command, with no second try: {'; '.join(failed)}"
    return False, "all four commands outlasted one bad answer"
