"""A filter's regular expression is answered as Python or Java would, or refused."""

import json
import random
import re
from urllib.parse import urlencode

import pytest
from http_client import Api

VALUES = ["", "a\n", "a\nb", "a b", "\x0b", "a\x85", "a\r\n"]
VALUES += "a b A ab aab aaa a1 1 é É aé ٣ i k 😀 a] d] : & - [ { a{,2} a.b".split()
VALUES += ["\x1c", "ı", "\u212a"]  # these get some sound expressions refused
ATOMS = r"""a a b A i k é 1 . . ^ $ \. \w \W \d \D \s \S \b \B \A \Z \z \v \h \n \1 \01 \xe9 \u00e9 \x{61} {
] [ab] [^a] [a-z] []a] [^\W\d] [\w-] [^\S] [[:digit:]] [a-z&&[^b]] [a[b]] [\b] \p{Lower} \P{Alpha} \Qa.\E (?i)
(?s) (?m) (?x) (?u) (?a) (?U) (?#a) (*F) \K \N \<""".split()


def random_expression(rng, depth=2):
    if depth == 0 or rng.random() < 0.3:
        return rng.choice(ATOMS) + rng.choice([""] * 12 + "* * + ? *? {2} {1,} {,2} {1}{2}".split())
    inner = rng.choice(["", "", "|"]).join(random_expression(rng, depth - 1) for _ in range(2))
    return rng.choice(["%s"] * 8 + "(%s) (?:%s)* (?=%s) (?!%s) .(?<=%s) (?>%s) (?i:%s) %s.*".split()) % inner


@pytest.fixture(scope="module")
def matching(shared_cluster):
    """Those of a run of the values that pass a filter, or None if it is refused."""
    lines = [f"org,example)/ {1000 + n} {json.dumps({'url': value})}" for n, value in enumerate(VALUES)]
    shared_cluster.run("submit", "filtered", stdin="\n".join(lines).encode())
    api = Api(shared_cluster)

    def ask(text, values=VALUES):
        times = {"from": 1000 + VALUES.index(values[0]), "to": 1000 + VALUES.index(values[-1])}
        query = urlencode({"url": "example.org", "fl": "timestamp", "filter": text} | times)
        response = api.open("GET", f"/v1/tables/filtered/cdx?{query}")
        body = response.read()
        assert response.status in (200, 400), body
        return [VALUES[int(time) - 1000] for time in body.split()] if response.status == 200 else None

    return ask


@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_random_expressions_mean_what_they_do_in_python(matching):
    rng, answered = random.Random(1), 0
    for _ in range(1500):
        expression, values = random_expression(rng), rng.choice([VALUES, VALUES[:-3]])
        try:
            wanted = list(filter(re.compile(expression).match, values))
        except (re.error, ValueError):
            continue
        found = matching("~url:" + expression, values)
        assert found in (None, wanted), expression
        answered += found is not None
    assert answered > 200


@pytest.mark.parametrize(
    "expression, value, in_python, in_java",
    [
        (".$", "é", True, True),
        (r"\u00e9", "é", True, True),
        (r"\w", "é", True, False),
        (r"\d", "٣", True, False),
        (r"[\W\p{Digit}]", "😀", True, True),
        ("a.b", "a\nb", False, False),
        ("a.", "a\x85", True, False),
        (r"a\Z\n", "a\n", False, True),
        ("(?i)é", "É", None, None),
        ("(?i)i", "ı", None, False),
        ("(?i)k", "\u212a", True, None),
        ("a{,2}", "a", None, None),
        ("[a-z&&[^b]]", "a", None, None),
        ("[[:digit:]]", "1", None, None),
    ],
)
def test_where_the_engines_differ(matching, expression, value, in_python, in_java):
    answers = {True: [value], False: [], None: None}
    assert matching("~url:" + expression, [value]) == answers[in_python]
    assert matching("original:" + expression, [value]) == answers[in_java]


def test_only_what_has_no_sign_of_an_expression_falls_back_to_text(matching):
    for text in ")/a?x", "?a=b+c", "a[]=1&b[]=2", "a_(b":
        assert matching("url:" + text) == [], text
    for text in "(a|b", "*.pdf", "org,a)/.+", "[a-z", "(?iu)A", "(ab){9999}", ".*(?<=a+)b":
        assert matching("url:" + text, ["a"]) is None, text


def test_a_stray_byte_is_a_character_and_a_carriage_return_ends_the_line(shared_cluster):
    line = b"org,example)/ 2020 caf\xe9.pdf \xc0\x80\xed\xa0\x80\xf4\x90\x80\x80\xe0\x80\x80\xf8 200 D 5\r\n"
    shared_cluster.run("submit", "latin", stdin=line)
    query = "url=example.org&filter=original:caf.[.]pdf&filter=.*D.5&fl=status"
    assert Api(shared_cluster).get(f"/v1/tables/latin/cdx?{query}") == b"200\n"
