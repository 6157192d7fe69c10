"""A service that works for 2 ms on each request, and prints its port."""

import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

WORK_S = 0.002


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        until = time.thread_time() + WORK_S
        while time.thread_time() < until:
            pass
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


ThreadingHTTPServer.request_queue_size = 128
server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
