"""A job fails, and its report is fetched over HTTP. It must fit docs/openapi.yaml. In the control, the job
commits."""

import json

import jsonschema
import yaml
from cluster_fixture import REPOSITORY

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin=b"a\n")
    job = c.job("submit", "t", "/dev/null", *["--allow-empty"] * control)[1]["job"]
    report = json.loads(c.ask(0, f"/v1/jobs/{job}/report")[1])
    schema = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())
    checker = jsonschema.Draft202012Validator(schema | {"$ref": "#/components/schemas/Report"})
    errors = [f"{list(error.path)}: {error.message}" for error in checker.iter_errors(report)]
    return bool(errors), f"the job is {report['state']}: {errors}"
