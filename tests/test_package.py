"""Builds the Debian package, unpacks it elsewhere and uses what it holds."""

import os
import re
import subprocess
from pathlib import Path

import pytest

BUILD = Path(__file__).resolve().parent.parent / "build"


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=120, **options).stdout


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder)
    (path,) = folder.glob("prefixsort_*.deb")
    return path


@pytest.fixture(scope="module")
def usr(package):
    run("dpkg-deb", "--extract", package, package.parent / "root")
    return package.parent / "root/usr"


def help_pages(program, words=()):
    """Yields each command's words and its long options, as --help shows them."""
    text = run(program, *words, "--help", text=True)
    yield words, set(re.findall(r"^  (?:-\w,)?(--[\w-]+)", text, re.MULTILINE)) - {"--help", "--version"}
    for command in re.findall(r"^  ([a-z][\w-]*)", text.partition("Subcommands:")[2], re.MULTILINE):
        yield from help_pages(program, (*words, command))


def complete(usr, *words):
    script = """source "$1"; COMP_WORDS=("${@:2}"); COMP_CWORD=$(($# - 2))
                _prefixsort; echo "${COMPREPLY[@]}" """
    path = usr / "share/bash-completion/completions/prefixsort"
    return run("bash", "-c", script, "bash", path, "prefixsort", *words, text=True).split()


def shared_libraries(program):
    return set(re.findall(r"^\s*(lib[\w+-]+)\.so", run("ldd", program, text=True), re.M)) - {"libm"}


def test_the_plain_program_needs_only_libc(tmp_path):
    run("cmake", "--install", BUILD, "--prefix", tmp_path)
    assert shared_libraries(BUILD / "prefixsort") == {"libc"}
    assert shared_libraries(tmp_path / "bin/prefixsort") == {"libc"}


def test_the_package_uses_the_systems_openssl(package, usr):
    assert run("dpkg-deb", "--field", package, "Depends", text=True).count("libssl3") == 1
    openssl = Path(re.findall(r"libssl\S+ => (\S+)", run("ldd", usr / "bin/prefixsort", text=True))[0])
    assert shared_libraries(usr / "bin/prefixsort") == {"libssl"} | shared_libraries(openssl)


def test_the_package_has_the_changelog(usr):
    changelog = run("gzip", "-dc", usr / "share/doc/prefixsort/changelog.gz")
    assert changelog == (BUILD.parent / "CHANGELOG.md").read_bytes()


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_the_packaged_manual_has_no_dead_link(usr):
    root, dead = usr / "share/doc/prefixsort", []
    for page in [root / "README.md", root / "CHANGELOG.md", *root.glob("docs/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or anchor and anchor not in anchors_of(target):
                dead.append(f"{page.name}: {path}#{anchor}")
    assert dead == []


def test_the_manual_and_completion_cover_every_command_and_option(usr):
    roff = run("gzip", "-dc", usr / "share/man/man1/prefixsort.1.gz")
    assert run("groff", "-man", "-Tutf8", "-ww", "-z", input=roff, stderr=subprocess.STDOUT) == b""
    manual = run("groff", "-man", "-Tascii", "-P-cbou", "-rLL=500n", input=roff).decode()
    sections = dict(re.findall(r"^   prefixsort (.+)\n((?:(?: {7}.*)?\n)*)", manual, re.MULTILINE))
    pages = [page for page in help_pages(usr / "bin/prefixsort") if page[0]]
    assert "--seed" in dict(pages)[("gen",)]
    for words, options in pages:
        assert options <= set(re.findall(r"--[\w-]+", sections[" ".join(words)]))
        assert words[-1] in complete(usr, *words[:-1], words[-1][0])
        assert options <= set(complete(usr, *words, "--"))


def test_the_unpacked_program_sorts_on_a_cluster_outside_the_checkout(usr, tmp_path):
    def prefixsort(*words):
        environment = {"PATH": f"{usr / 'bin'}:{os.environ['PATH']}", "PREFIXSORT_CLUSTER": "c/cluster.json"}
        return run("prefixsort", *words, cwd=tmp_path, env=environment)

    prefixsort("gen", "--bytes", "2M", "--shards", "3", "-o", "keys")
    files = sorted((tmp_path / "keys").iterdir())
    expected = sorted(key for path in files for key in path.read_bytes().splitlines())
    assert prefixsort("sort", *files).splitlines() == expected
    try:
        prefixsort("cluster", "up", "--dir", "c", "--nodes", "3", "--memory", "128M", "--threads", "1")
        prefixsort("submit", "urls", "--shared", "keys/*")
        assert prefixsort("cat", "urls").splitlines() == expected
    finally:
        prefixsort("cluster", "down")


def test_the_one_unit_gives_its_command_what_it_needs(usr, tmp_path):
    (unit,) = (usr / "lib/systemd/system").iterdir()
    (line,) = re.findall(r"^ExecStart=(.*)", unit.read_text(), re.MULTILINE)
    program, *words = line.replace("/etc/prefixsort", str(tmp_path)).split()
    # With no cluster file the command gets past its options, and no further.
    done = subprocess.run([usr / "bin" / program, *words], capture_output=True, text=True, timeout=60)
    assert (unit.name, words[0]) == ("prefixsort-node@.service", "node")
    assert f"{tmp_path}/cluster.json" in done.stderr
