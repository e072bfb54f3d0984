"""Calls a node's HTTP API, and holds each answer to docs/openapi.yaml."""

import http.client
import json
import re
import ssl

import jsonschema
import yaml
from cluster_fixture import REPOSITORY

SPECIFICATION = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())


def check_against_specification(method, target, status, document):
    path = target.partition("?")[0]
    for template, operations in SPECIFICATION["paths"].items():
        if re.fullmatch(re.sub(r"{\w+}", "[^/]+", template), path) and method.lower() in operations:
            responses = operations[method.lower()]["responses"]
            break
    else:
        responses = {}
    error = SPECIFICATION["components"]["responses"]["Error"]
    schema = (error if status >= 400 else responses[str(status)])["content"]["application/json"]["schema"]
    jsonschema.validate(document, schema | {"components": SPECIFICATION["components"]})


class Api:
    def __init__(self, cluster, node=0):
        config = json.loads(cluster.file.read_text())
        self.address = config["nodes"][node]["http_address"]
        secrets = cluster.file.parent / config["secrets"]
        self.token = (secrets / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=secrets / "ca.pem") if config["tls"] else None

    def connect(self):
        if self.tls:
            return http.client.HTTPSConnection(self.address, timeout=90, context=self.tls)
        return http.client.HTTPConnection(self.address, timeout=90)

    def open(self, method, target, body=None, headers=None):
        connection = self.connect()
        connection.request(method, target, body, {"Authorization": f"Bearer {self.token}"} | (headers or {}))
        return connection.getresponse()

    def call(self, method, target, body=None, headers=None, status=200):
        """Returns the parsed JSON, or else the bytes."""
        response = self.open(method, target, json.dumps(body) if isinstance(body, dict) else body, headers)
        data = response.read()
        assert response.status == status, data
        if response.headers["Content-Type"] != "application/json":
            return data
        check_against_specification(method, target, status, json.loads(data))
        return json.loads(data)

    def get(self, target, **options):
        return self.call("GET", target, **options)

    def run_job(self, method, target, body):
        """Returns the job once it has ended."""
        return self.get(f"/v1/jobs/{self.call(method, target, body, status=202)['job']}?wait=60s")
