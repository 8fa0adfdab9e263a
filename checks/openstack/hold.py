#!/usr/bin/env python3
"""A proxy for Neutron on a compute's loopback.

The next deletion renames /run/hold to /run/held, and gets no answer until that file is gone.
"""
import http.client
import http.server
import os
import time


class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        neutron = http.client.HTTPConnection('ctl', 9696)
        neutron.request(self.command, self.path, self.rfile.read(int(self.headers['Content-Length'] or 0)),
                        dict(self.headers))
        answer = neutron.getresponse()
        body = answer.read()
        if self.command == 'DELETE' and os.path.exists('/run/hold'):
            os.rename('/run/hold', '/run/held')
            while os.path.exists('/run/held'):
                time.sleep(0.1)
        self.send_response(answer.status)
        self.send_header('Content-Type', 'application/json')
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = relay


http.server.ThreadingHTTPServer(('127.0.0.1', 9696), Proxy).serve_forever()
