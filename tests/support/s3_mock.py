"""One S3 bucket in memory, on loopback, with the requests that pyarrow sends."""

import contextlib
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

BUCKET = "bucket"
SECRET_KEY = "secretkey"


class S3Mock(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects = {}
        self.parts_by_upload_id = {}
        self.is_write_denied = lambda key: False

    def get_uri(self, path, bucket=BUCKET):
        """Names the endpoint, region and credentials, so that the client looks none of them up."""
        options = f"scheme=http&region=us-east-1&endpoint_override=127.0.0.1:{self.server_port}"
        return f"s3://accesskey:{SECRET_KEY}@{bucket}/{path}?{options}"


@contextlib.contextmanager
def run_s3_mock():
    with S3Mock() as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


def format_element(name, **children):
    contents = "".join(f"<{tag}>{text}</{tag}>" for tag, text in children.items())
    return f"<{name}>{contents}</{name}>".encode()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        url = urlsplit(self.path)
        bucket, _, key = unquote(url.path[1:]).partition("/")
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if bucket != BUCKET:
            status, response = 404, format_element("Error", Code="NoSuchBucket")
        elif self.command in ("GET", "HEAD"):
            status, response = self.read_object(key) if key else (200, self.list_objects(query))
        elif self.server.is_write_denied(key):
            status, response = 403, format_element("Error", Code="AccessDenied")
        else:
            status, response = 200, self.write_object(key, query, body)
        self.send_response(status)
        self.send_header("Content-Length", str(len(response)))
        self.send_header("ETag", '"0"')
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(response)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request  # noqa: N815

    def read_object(self, key):
        if key not in self.server.objects:
            return 404, format_element("Error", Code="NoSuchKey")
        if "Range" not in self.headers:
            return 200, self.server.objects[key]
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, self.server.objects[key][first : last + 1]

    def list_objects(self, query):
        prefix = query.get("prefix", "")
        elements = set()
        for key, contents in list(self.server.objects.items()):
            name, separator, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and separator:
                elements.add(format_element("CommonPrefixes", Prefix=f"{prefix}{name}/"))
            elif key.startswith(prefix):
                elements.add(format_element("Contents", Key=key, Size=len(contents)))
        listing = b"<KeyCount>%d</KeyCount>" % len(elements) + b"".join(sorted(elements))
        return b"<ListBucketResult>%s</ListBucketResult>" % listing

    def write_object(self, key, query, body):
        uploads = self.server.parts_by_upload_id
        if "uploads" in query:
            upload_id = uuid.uuid4().hex
            uploads[upload_id] = {}
            return format_element("InitiateMultipartUploadResult", UploadId=upload_id)
        if "partNumber" in query:
            uploads[query["uploadId"]][int(query["partNumber"])] = body
        elif self.command == "POST":
            parts = uploads.pop(query["uploadId"])
            self.server.objects[key] = b"".join(parts[number] for number in sorted(parts))
            return format_element("CompleteMultipartUploadResult", Key=key)
        elif self.command == "PUT":
            self.server.objects[key] = body
        elif "uploadId" not in query:
            self.server.objects.pop(key, None)
        return b""

    def log_message(self, *arguments):
        pass
