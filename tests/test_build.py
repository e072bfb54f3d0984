"""The layer check, and what `make` and `scripts/setup` do on a machine that is not ready for them."""

import os
import shutil
import subprocess

import pytest
from cluster_fixture import REPOSITORY

from scripts.check_layers import violations


@pytest.fixture
def checkout(tmp_path):
    for name in ("CMakeLists.txt", "Makefile", "CHANGELOG.md", "LICENSE"):
        shutil.copy(REPOSITORY / name, tmp_path)
    for name in ("bench", "packaging", "src", "tests"):
        (tmp_path / name).symlink_to(REPOSITORY / name)
    return tmp_path


def run(*command, cwd=None, **variables):
    environment = {name: value for name, value in os.environ.items() if name != "CXX"} | variables
    return subprocess.run(
        command, cwd=cwd, env=environment, capture_output=True, text=True, check=False, timeout=120
    )


def write_program(path, script):
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)


@pytest.mark.parametrize(
    ("disguise", "named"),
    [("-U__clang__", "GNU"), ("-U__clang_major__ -D__clang_major__=14", "Clang 14")],
)
def test_a_wrong_compiler_is_refused_and_leaves_nothing_in_the_way(checkout, disguise, named):
    write_program(checkout / "c++", f'exec clang++-19 {disguise} "$@"')
    refused = run("make", "build/build.ninja", cwd=checkout, CXX=str(checkout / "c++"))
    assert refused.returncode != 0
    assert f"needs Clang 19 or later, but {checkout}/c++ is {named}" in " ".join(refused.stderr.split())
    assert run("make", "build/build.ninja", cwd=checkout).returncode == 0
    assert "clang++-19" in (checkout / "build/compile_commands.json").read_text()


@pytest.mark.parametrize("present", [[], ["cmake", "ninja"]])
def test_make_before_setup_names_the_script_and_leaves_nothing_in_the_way(checkout, present):
    (checkout / "bin").mkdir()
    for name in ["make", "nproc", *present]:
        (checkout / "bin" / name).symlink_to(shutil.which(name))
    early = run("make", cwd=checkout, PATH=str(checkout / "bin"))
    assert early.returncode != 0
    assert "run scripts/setup" in " ".join(early.stderr.split())
    assert run("make", "build/build.ninja", cwd=checkout).returncode == 0


def set_up_bare_machine(folder, *options, simulation=""):
    """Returns the finished script, and the words that it would have given apt-get to install."""
    installs = folder / "installs"
    installs.touch()
    for name in ("dpkg-query", "invoke-rc.d", "update-rc.d"):
        write_program(folder / name, "")
    write_program(folder / "sudo", 'exec "$@"')
    cases = f'*--simulate*) echo "{simulation}" ;; install*) echo "$@" >>{installs} ;;'
    write_program(folder / "apt-get", f'case "$*" in {cases} esac')
    done = run(REPOSITORY / "scripts/setup", *options, PATH=f"{folder}:{os.environ['PATH']}")
    return done, set(installs.read_text().split())


def test_the_minimal_setup_leaves_out_what_only_tests_need(tmp_path):
    done, words = set_up_bare_machine(tmp_path, "--minimal")
    assert done.returncode == 0, done.stderr
    assert {"clang-19", "etcd-server", "--no-remove"} <= words
    assert not words & {"chromium", "libgtest-dev", "libips4o-dev", "python3-pytest", "dpkg-dev"}


def test_setup_installs_nothing_if_that_would_remove_a_package(tmp_path):
    done, words = set_up_bare_machine(tmp_path, simulation="Remv libboost-dev [1.74.0.3]")
    assert done.returncode == 1
    assert "would have to remove: libboost-dev" in done.stderr
    assert not words


def test_the_layer_check_names_each_wrong_include_and_unlisted_folder(tmp_path):
    files = {
        "docs/architecture.md": "## Source layout\n\n| `base` | `top` |\n| `mid`, `top` | |\n",
        "src/base/a.h": '#include <sys/stat.h>\n#include "base/b.h"\n#include "mid/b.h"\n',
        "src/mid/b.proto": 'import "top/c.proto";\n',
        "src/top/c.cpp": '#include "base/a.h"\n#include "mid/b.h"\n',
        "src/new/d.h": "",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text)
    assert [line.split(",")[0] for line in violations(tmp_path)] == [
        "src/base/a.h:3: base includes mid",
        "src/mid/b.proto:1: mid includes top",
        'src/new is missing from the table under "Source layout" in docs/architecture.md',
    ]
