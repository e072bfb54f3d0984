"""A PUT or merge with a request_id and an If- header is sent again after it has committed. It must name
its first job."""

import json

from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(3)
    wrong = []
    for table, method, suffix, header in (
        ("a", "PUT", "", "If-None-Match: *"),
        ("b", "POST", "/merge", "If-Match: TAG"),
        ("c", "POST", "/merge", "If-Match: *"),
    ):
        name, value = header.split(": ")
        if table != "a":
            c.must("submit", table, stdin=b"old\n")
            value = value.replace("TAG", c.request(0, "HEAD", f"/v1/tables/{table}/keys")[2]["ETag"])
        # The control states the same condition as if_version.
        path = f"/v1/tables/{table}{suffix}?request_id=once" + (
            f"&if_version={int(table != 'a')}" if control else ""
        )

        def send():
            return c.request(1, method, path, b"new\n", {} if control else {name: value})[:2]

        status, first = send()
        if status != 202:
            raise RuntimeError(first)
        c.must("job", "wait", json.loads(first)["job"])
        status, again = send()
        print(method, path, "" if control else header, "->", first.strip(), "then", status, again.strip())
        if (status, again) != (202, first):
            wrong.append(f"{status} with {header}")
    if wrong:
        return True, "identical retries of committed requests got " + ", ".join(wrong)
    return False, "each retry named its first job"
