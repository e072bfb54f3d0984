"""Reads by `export` and over HTTP. Each is recorded as the `cat` that it must equal."""

import http.client
import json
import shutil
import ssl
from urllib.parse import urlencode

from .client import Client, describe_keys, name_of
from .record import PROGRESS_LIMIT_S, Event
from .testbed import Node, Testbed


def export(client: Client, table: str, version: int | None) -> None:
    folder = client.bed.root / f"export-{client.bed.record.now()}"
    done = client.run("export", "export", name_of(table, version), folder, table=table, version=version)
    # A folder that appears must be whole, whatever the exit code.
    if done["code"] == 0 or folder.exists():
        text = b"".join(path.read_bytes() for path in sorted(folder.glob("part-*")))
        read: Event = done | describe_keys(text) | {"kind": "cat", "code": 0}
        client.bed.record.add(**read)
        shutil.rmtree(folder)


def connect(bed: Testbed, node: Node, timeout_s: float) -> tuple[http.client.HTTPSConnection, dict[str, str]]:
    """With the headers that each request needs."""
    cluster = json.loads(bed.file.read_text())
    secrets = bed.file.parent / cluster["secrets"]
    address = cluster["nodes"][bed.nodes.index(node)]["http_address"]
    tls = ssl.create_default_context(cafile=secrets / "ca.pem")
    headers = {"Authorization": f"Bearer {(secrets / 'token').read_text().strip()}"}
    return http.client.HTTPSConnection(address, timeout=timeout_s, context=tls), headers


def fetch(client: Client, node: Node, table: str, version: int | None, selection: list[str]) -> None:
    """The node may be down or cut off, so no answer is an answer too."""
    bed = client.bed
    connection, headers = connect(bed, node, PROGRESS_LIMIT_S / 10)
    query = urlencode({name[2:]: value for name, value in zip(selection[::2], selection[1::2], strict=True)})
    path, start = f"/v1/tables/{name_of(table, version)}/keys?{query}", bed.record.now()
    text, errors = b"", ""
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        body = response.read()
        text, errors = (body, "") if response.status == 200 else (b"", f"{response.status} {body!r}")
    except http.client.IncompleteRead as cut:
        text, errors = cut.partial, "the stream broke off"
    except (OSError, http.client.HTTPException) as error:
        errors = repr(error)
    connection.close()
    fields = {"words": ["GET", name_of(table, version), *selection], "table": table, "version": version}
    outcome = describe_keys(text) | {"code": int(bool(errors)), "errors": errors, "must_succeed": False}
    bed.record.add("cat", start=start, **fields, **outcome)
