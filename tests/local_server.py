"""An HTTP server on loopback that serves for as long as a `with` lasts."""

import http.server
import threading


class LocalServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, handler: type[http.server.BaseHTTPRequestHandler]) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Nodes hang up when they are killed, or have read enough."""
