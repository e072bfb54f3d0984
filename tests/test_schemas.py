"""Rules for the messages and records."""

import re
from pathlib import Path


def test_no_field_is_a_string_which_protobuf_writes_but_cannot_parse_unless_it_is_utf8():
    schemas = list((Path(__file__).parent.parent / "src").rglob("*.proto"))
    assert schemas
    for schema in schemas:
        assert re.findall(r"\bstring \w+ = \d+", schema.read_text()) == [], f"{schema.name}: use bytes"
