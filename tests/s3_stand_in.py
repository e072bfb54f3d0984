"""An S3 server in memory, with the rules of AWS, Cloudflare R2 and Backblaze B2 that MinIO lacks.

It checks a request's region and token, and not its signature.
"""

import hashlib
import http.server
import io
import re
import threading
import uuid
from urllib.parse import parse_qsl, quote, unquote
from xml.sax.saxutils import escape

from local_server import LocalServer


def element(name, *children, **fields):
    inner = "".join(f"<{field}>{escape(str(value))}</{field}>" for field, value in fields.items())
    return f"<{name}>{inner}{''.join(children)}</{name}>"


def error(status, code, **fields):
    return status, {}, element("Error", Code=code, Message=code, **fields).encode()


def etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


def hash_of_parts(data, sizes, digest=lambda data: hashlib.md5(data).digest()):
    """S3's composite hash."""
    stream = io.BytesIO(data)
    return digest(b"".join(digest(stream.read(size)) for size in sizes))


class StandIn(LocalServer):
    def __init__(self):
        super().__init__(Handler)
        self.lock = threading.Lock()
        self.objects = {}  # by "bucket/key"
        self.fields = {}  # likewise: more headers, or another ETag
        self.part_sizes = {}  # likewise; as on SeaweedFS, a GET tells them and a HEAD does not
        self.uploads = {}  # by name and id: parts by number
        self.regions = {}  # by bucket, unless it is in us-east-1
        self.token = None  # the only one that has not expired
        self.meddle = lambda request: None

    def answer(self, method, name, query, headers, body):
        region = self.regions.get(name.split("/")[0], "us-east-1")
        if headers["X-Amz-Security-Token"] != self.token:
            return error(400, "ExpiredToken")
        if f"/{region}/s3/" not in headers["Authorization"]:
            if region.startswith("eu-"):
                return error(400, "AuthorizationHeaderMalformed", Region=region)
            return 301, {"x-amz-bucket-region": region}, b""
        if method == "PUT" and "If-None-Match" in headers:
            return error(501, "NotImplemented")
        if "list-type" in query:
            return 200, {}, self.list(name, query["prefix"], "delimiter" in query).encode()
        if "uploads" in query or "uploadId" in query:
            return self.upload(method, name, query, body)
        if method == "PUT":
            self.objects[name] = body
        if name not in self.objects:
            return error(404, "NoSuchKey")
        data = self.objects.pop(name) if method == "DELETE" else self.objects[name]
        fields = {"ETag": etag(data), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        fields |= self.fields.get(name, {})
        sizes = self.part_sizes.get(name, []) if "partNumber" in query else []
        if sizes:
            fields["x-amz-mp-parts-count"] = str(len(sizes))
        if "Range" in headers:
            first, last = map(int, headers["Range"][6:].split("-"))
        elif sizes and method == "GET":
            number = int(query["partNumber"])
            first, last = sum(sizes[: number - 1]), sum(sizes[:number]) - 1
        else:
            return 200, fields, data if method in ("GET", "HEAD") else b""
        return 206, fields | {"Content-Range": f"bytes {first}-{last}/{len(data)}"}, data[first : last + 1]

    def list(self, bucket, prefix, by_folder):
        items = {}
        for name, data in sorted(self.objects.items()):
            if not name.startswith(bucket + prefix):
                continue
            key = name[len(bucket) :]
            if by_folder and (end := key.find("/", len(prefix)) + 1):
                items[key[:end]] = element("CommonPrefixes", Prefix=quote(key[:end]))
            else:
                tag = self.fields.get(name, {}).get("ETag") or etag(data)
                fields = {"Size": len(data), "ETag": tag, "LastModified": "2027-01-01T00:00:00.000Z"}
                items[key] = element("Contents", Key=quote(key), **fields)
        return element("ListBucketResult", *items.values(), EncodingType="url")

    def list_uploads(self, bucket, query):
        after = bucket + query.get("key-marker", ""), query.get("upload-id-marker", "")
        found = [one for one in sorted(self.uploads) if one[0].startswith(bucket + query["prefix"])]
        rest = [(name[len(bucket) :], id_) for name, id_ in found if (name, id_) > after]
        items = [element("Upload", Key=key, UploadId=id_) for key, id_ in rest[:1000]]
        more = {}
        if len(rest) > 1000:
            more = {"IsTruncated": "true", "NextKeyMarker": rest[999][0], "NextUploadIdMarker": rest[999][1]}
        return element("ListMultipartUploadsResult", *items, **more)

    def upload(self, method, name, query, body):
        if "uploads" in query and method == "GET":
            return 200, {}, self.list_uploads(name, query).encode()
        if "uploads" in query:
            self.uploads[name, (upload := uuid.uuid4().hex)] = {}
            return 200, {}, element("InitiateMultipartUploadResult", UploadId=upload).encode()
        if (parts := self.uploads.get((name, query["uploadId"]))) is None:
            return error(404, "NoSuchUpload")
        if method == "PUT":
            parts[int(query["partNumber"])] = body
        if method == "DELETE":
            del self.uploads[name, query["uploadId"]]
        if method != "POST":
            return 200, {"ETag": etag(body)}, b""
        pieces = [parts[int(number)] for number in re.findall(rb"<PartNumber>(\d+)", body)]
        if any(len(piece) != max(map(len, pieces)) or len(piece) < 5 << 20 for piece in pieces[:-1]):
            return error(400, "InvalidPart")
        self.objects[name] = b"".join(pieces)
        del self.uploads[name, query["uploadId"]]
        return 200, {}, element("CompleteMultipartUploadResult", Key=name).encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StandIn

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path, _, query = self.path.partition("?")
        refusal = self.server.meddle(self)
        with self.server.lock:
            fields = dict(parse_qsl(query, keep_blank_values=True))
            status, headers, data = refusal or self.server.answer(
                self.command, unquote(path[1:]), fields, self.headers, body
            )
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(len(data))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else data)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve
