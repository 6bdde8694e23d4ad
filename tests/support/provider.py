"""A small OpenID Connect provider on loopback: its discovery document, its keys, and the tokens that it signs."""

import contextlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, rsa

ROLES = {"safety": "analyst", "safety-leads": "investigator", "operators": "admin"}


class Provider:
    def __init__(self, issuer):
        self.issuer, self.keys, self.fetches, self.is_down = issuer, {}, 0, False
        self.rotate("first", "RS256")

    def rotate(self, id, algorithm="ES256"):
        """Later tokens are signed with a new key. The earlier ones stay listed."""
        key = rsa.generate_private_key(65537, 2048) if algorithm == "RS256" else ec.generate_private_key(ec.SECP256R1())
        self.keys[id] = key, algorithm
        self.signing = id, jwt.PyJWK(jwt.get_algorithm_by_name(algorithm).to_jwk(key, as_dict=True)), algorithm

    def settings(self, **more):
        return {"issuer": self.issuer, "audience": "shoal", "roles": ROLES} | more

    def token(self, **given):
        """A claim that is given as None is left out."""
        claims = {"iss": self.issuer, "aud": "shoal", "exp": time.time() + 3600, "email": "ana@example.org"}
        claims, (id, key, algorithm) = claims | {"groups": ["everybody", "safety"]} | given, self.signing
        return jwt.encode({name: it for name, it in claims.items() if it is not None}, key, algorithm, {"kid": id})

    def document(self, path):
        if path == "/.well-known/openid-configuration":
            return {"issuer": self.issuer, "jwks_uri": f"{self.issuer}/keys"}
        self.fetches += 1
        public = ((id, key.public_key(), jwt.get_algorithm_by_name(by)) for id, (key, by) in self.keys.items())
        return {"keys": [{"kid": id, **algorithm.to_jwk(key, as_dict=True)} for id, key, algorithm in public]}


@contextlib.contextmanager
def providing():
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = b"" if provider.is_down else json.dumps(provider.document(self.path)).encode()
            self.send_response(503 if provider.is_down else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        provider = Provider(f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield provider
        finally:
            server.shutdown()
