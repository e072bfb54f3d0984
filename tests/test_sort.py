"""`prefixsort sort`, as a script would call it, against Python's own sort."""

import gzip
import os
import random
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

PROGRAM = Path(__file__).resolve().parent.parent / "build/prefixsort"
MIB = 1 << 20


def sort(*arguments, input=b"", **options):
    command = [PROGRAM, "sort", *arguments]
    return subprocess.run(command, input=input, capture_output=True, timeout=120, **options)


def output_of(*arguments, **options):
    result = sort(*arguments, **options)
    assert (result.returncode, result.stderr) == (0, b"")
    return result.stdout


def lines(keys):
    return b"".join(key + b"\n" for key in keys)


def awkward_keys(seed, count):
    chance = random.Random(seed)
    keys = [b""]
    while len(keys) < count:
        stem = chance.choice(keys)
        tail = bytes(chance.choices(b"\0\xff\r\taA/ \xc3\xa9", k=chance.choice([0, 1, 3, 40])))
        keys.append(stem[: chance.choice([len(stem), chance.randint(0, len(stem))])] + tail)
    return keys


def generate(path, kind, size):
    with path.open("wb") as file:
        subprocess.run([PROGRAM, "gen", kind, "--bytes", size], stdout=file, check=True)
    return path.read_bytes().split(b"\n")[:-1]


def write(path, data):
    path.write_bytes(data)
    return path


def limit(kind, value):
    def apply():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(kind, (value, value))

    return apply


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    path = tmp_path_factory.mktemp("large") / "urls.txt"
    return path, lines(sorted(generate(path, "urls", "40M")))


@pytest.mark.parametrize(
    "text, expected",
    [(b"", b""), (b"\n", b"\n"), (b"b\na", b"a\nb\n"), (b"a\r\na\0\na\n\n", b"\na\na\0\na\r\n")],
)
def test_edges(text, expected):
    assert output_of(input=text) == expected


@pytest.mark.parametrize("threads", ["1", "5"])
def test_order_is_bytewise_in_any_locale(threads):
    keys = awkward_keys(1, 60_000)
    options = {"input": lines(keys), "env": {"LC_ALL": "en_US.UTF-8"}}
    assert output_of("--parallel", threads, **options) == lines(sorted(keys))
    assert output_of("--parallel", threads, "-u", **options) == lines(sorted(set(keys)))


def test_awkward_keys_through_runs_and_their_merge():
    keys = awkward_keys(1, 60_000)
    keys *= 1 + 17 * MIB // len(lines(keys))
    assert output_of("--parallel=5", input=lines(keys)) == lines(sorted(keys))
    assert output_of("--parallel=5", "-u", input=lines(keys)) == lines(sorted(set(keys)))


@pytest.mark.parametrize(
    "size, width", [(16 * MIB - 64, 64), (16 * MIB, 64), (17 * MIB + 64, 64), (3 * MIB + 64, 64), (MIB, 2)]
)
def test_input_near_the_size_that_is_sorted_in_one_piece(tmp_path, size, width):
    keys = [b"%d" % (at * 7 % 10) * (width - 1) for at in range(size // width)]
    for memory in ["1G", "1M"]:
        assert output_of("-S", memory, input=lines(keys)) == lines(sorted(keys))
    packed = write(tmp_path / "keys.gz", gzip.compress(lines(keys), 1))
    assert output_of(packed, "-u") == lines(sorted(set(keys)))


def test_files_standard_input_and_gzip_stay_apart(tmp_path):
    plain = write(tmp_path / "plain", b"d\nb")
    packed = write(tmp_path / "packed.gz", gzip.compress(b"e\na"))
    assert output_of(plain, "-", packed, "-", input=b"c") == b"a\nb\nc\nd\ne\n"


def test_a_large_compressed_file_is_read_once(tmp_path, large):
    packed = write(tmp_path / "packed.gz", gzip.compress(large[0].read_bytes(), 0))
    assert output_of(packed, "--parallel=4") == large[1]


def test_redirected_input_is_read_from_where_it_stands(large):
    with large[0].open("rb", buffering=0) as file:
        first = file.readline()
        assert output_of("--parallel=4", input=None, stdin=file) == large[1].replace(first, b"", 1)


@pytest.mark.parametrize(
    "kind, size, memory_mib",
    [
        ("urls", "120M", 24),
        ("urls", "120M", 64),
        ("tiny", "6M", 24),
        ("huge", "120M", 24),
        ("huge", "120M", 96),
    ]
    + [(kind, "50M", 48) for kind in ("duplicates", "stems", "chains")],
)
def test_spills_within_its_memory_and_leaves_nothing(tmp_path, kind, size, memory_mib):
    keys = generate(tmp_path / "in", kind, size)
    # A child of this large process would inherit its peak, so a small one starts the sort.
    measure = "import os, sys; print(os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0)[2][2])"
    command = [str(PROGRAM), "sort", "in", "-o", "out", f"-S{memory_mib}M", "-T.", "--parallel=6"]
    peak_kib = int(subprocess.check_output([sys.executable, "-c", measure, *command], cwd=tmp_path))
    assert sorted(os.listdir(tmp_path)) == ["in", "out"]
    assert (tmp_path / "out").read_bytes() == lines(sorted(keys))
    assert peak_kib <= memory_mib * 1024


def test_a_hot_key_is_written_in_full(tmp_path):
    keys = awkward_keys(2, 40_000) + [b"a hot key"] * 2_000_001
    source = write(tmp_path / "in", lines(keys))
    output_of(source, "-o", tmp_path / "out", "--parallel=4")
    assert (tmp_path / "out").read_bytes() == output_of(source, "--parallel=4") == lines(sorted(keys))


def test_scratch_folder_is_needed_only_to_spill(tmp_path, large):
    missing = {"TMPDIR": str(tmp_path / "missing")}
    assert output_of("-S", "1", input=b"b\na\n", env=missing) == b"a\nb\n"
    result = sort(large[0], "-S", "24M", env=missing)
    assert (result.returncode, result.stdout) == (2, b"")
    assert b"missing" in result.stderr and b"-T" in result.stderr
    assert output_of(large[0], "-S", "24M", "-T", tmp_path, env=missing) == large[1]


@pytest.mark.parametrize("size", ["100", "5000000b", "10%", "1G", "64m"])
def test_memory_sizes(size):
    assert output_of("-S", size, input=b"b\na\n") == b"a\nb\n"


@pytest.mark.parametrize("flags", [[], ["-m"]])
def test_output_may_be_an_input_behind_a_link_and_keeps_its_mode(tmp_path, flags):
    table = write(tmp_path / "table", b"a\nc\n")
    table.chmod(0o640)
    (tmp_path / "link").symlink_to("table")
    output_of(*flags, "-o", "link", "link", "-", input=b"b\n", cwd=tmp_path)
    assert (table.read_bytes(), table.stat().st_mode & 0o777) == (b"a\nb\nc\n", 0o640)
    assert (tmp_path / "link").is_symlink()
    assert sorted(os.listdir(tmp_path)) == ["link", "table"]


def test_output_may_be_a_device_or_a_pipe(tmp_path):
    assert output_of("-o", "/dev/null", input=b"b\na\n") == b""
    assert output_of("-o", "/dev/stdout", input=b"b\na\n") == b"a\nb\n"
    os.mkfifo(tmp_path / "pipe")
    reader = subprocess.Popen(["cat", tmp_path / "pipe"], stdout=subprocess.PIPE)
    output_of("-o", tmp_path / "pipe", input=b"b\na\n")
    assert reader.communicate(timeout=60)[0] == b"a\nb\n"


@pytest.mark.parametrize("memory", ["1G", "24M"])
def test_a_failed_write_keeps_the_old_output(tmp_path, large, memory):
    old = write(tmp_path / "out", b"old\n")
    arguments = [large[0], "-o", old, "-S", memory, "-T", tmp_path, "--parallel=4"]
    result = sort(*arguments, preexec_fn=limit(resource.RLIMIT_FSIZE, 9 * MIB))
    assert result.returncode == 2 and b"cannot write" in result.stderr
    assert (os.listdir(tmp_path), old.read_bytes()) == (["out"], b"old\n")


def test_a_full_device_is_an_error(large):
    result = sort(large[0], "-o", "/dev/full", "--parallel=4")
    assert result.returncode == 2 and b"/dev/full" in result.stderr


def test_a_kill_leaves_the_old_output_or_the_new(tmp_path, large):
    command = [PROGRAM, "sort", large[0], "-o", tmp_path / "out", "-S", "24M", "-T", tmp_path]
    for delay_s in (0.01, 0.05, 0.1, 0.15, 0.2):
        out = write(tmp_path / "out", b"old\n")
        process = subprocess.Popen(command)
        time.sleep(delay_s)
        process.kill()
        process.wait()
        assert out.read_bytes() in (b"old\n", large[1])
        # A draft has a name only in the instant between being whole and being renamed.
        assert all(path.read_bytes() == large[1] for path in tmp_path.iterdir() if path != out)


@pytest.mark.parametrize("files, memory", [(3, "1G"), (70, "24M"), (300, "1G")])
def test_merge(tmp_path, files, memory):
    keys = awkward_keys(files, 40_000)
    paths = [write(tmp_path / str(i), lines(sorted(keys[i::files]))) for i in range(files)]
    few_descriptors = limit(resource.RLIMIT_NOFILE, 128)
    assert output_of("-m", "-S", memory, *paths, preexec_fn=few_descriptors) == lines(sorted(keys))
    assert output_of("-mu", "-S", memory, *paths) == lines(sorted(set(keys)))


def test_check_and_merge_name_the_line_out_of_order(tmp_path, large):
    good = write(tmp_path / "good", large[1])
    assert output_of("-c", good) == b""
    bad = write(tmp_path / "bad", large[1] + b"\x1b[0m\n")
    message = b"bad:%d: disorder: \\x1b[0m" % (large[1].count(b"\n") + 1)
    for arguments in (["-c", bad], ["-m", good, bad, "-o", tmp_path / "out"]):
        result = sort(*arguments)
        assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "out").exists()


def test_check_refuses_repeats_only_with_unique():
    assert output_of("-c", input=b"a\nb\nb\n") == b""
    result = sort("-cu", input=b"a\nb\nb\n")
    assert result.returncode == 1 and b":3: disorder: b" in result.stderr


def test_headers_are_dropped_only_on_request_and_keep_their_line_numbers():
    text = b" CDX N b\n!meta\nb\n!a\n"
    assert output_of(input=text) == b" CDX N b\n!a\n!meta\nb\n"
    assert output_of("--skip-cdx-header", input=text) == b"!a\nb\n"
    assert b":4: disorder" in sort("-c", "--skip-cdx-header", input=text).stderr
    joined = b"a\n CDX N\nc\nb\n CDX N\n"
    assert output_of("--skip-cdx-header", input=joined) == b"a\nb\nc\n"
    assert b":4: disorder: b" in sort("-c", "--skip-cdx-header", input=joined).stderr


@pytest.mark.parametrize("option", ["-C", "--check=quiet", "--check=silent"])
def test_a_quiet_check_tells_only_of_trouble(option):
    assert output_of(option, input=b"a\nb\n") == b""
    result = sort(option, input=b"b\na\n")
    assert (result.returncode, result.stdout, result.stderr) == (1, b"", b"")
    result = sort(option, "absent")
    assert result.returncode == 2 and b"absent" in result.stderr


def test_options_that_scripts_for_gnu_sort_pass(tmp_path, large):
    assert output_of("--version") == subprocess.check_output([PROGRAM, "--version"])
    assert output_of("-su", "--stable", "--batch-size=1000", input=b"b\na\nb\n") == b"a\nb\n"
    assert b":2: disorder" in sort("--check=diagnose-first", input=b"b\na\n").stderr
    paths = [write(tmp_path / f"line\n{at}", b"%d\n" % (9 - at)) for at in range(5)]
    names = b"\0".join(map(bytes, paths))
    assert output_of("--files0-from=-", input=names) == b"5\n6\n7\n8\n9\n"
    listed = write(tmp_path / "list", names + b"\0")
    assert output_of("-m", "--batch-size", "2", "--files0-from", listed) == b"5\n6\n7\n8\n9\n"
    for names in b"", b"a\0\0b", b"-":
        result = sort("--files0-from=-", input=names)
        assert result.returncode == 2 and b"--files0-from" in result.stderr


def test_compress_program_makes_scratch_files_smaller(tmp_path):
    text = lines(b"%07d" % (at * 7919 % 200_003) + b" 200 text/html" * 15 for at in range(200_000))
    arguments = [write(tmp_path / "in", text), "-S", "24M", "-T", tmp_path, "--parallel=1"]
    small_disk = limit(resource.RLIMIT_FSIZE, 9 * MIB)
    assert sort(*arguments, preexec_fn=small_disk).returncode == 2
    output = output_of(*arguments, "--compress-program=gzip", preexec_fn=small_disk)
    assert output == lines(sorted(text.splitlines()))


@pytest.mark.parametrize(
    "kind, value",
    [(resource.RLIMIT_AS, kib << 10) for kib in (100_000, 500_000, 2_000_000)]
    + [(resource.RLIMIT_DATA, 300 * MIB), (resource.RLIMIT_NOFILE, 16), (resource.RLIMIT_NOFILE, 64)],
)
def test_many_threads_and_files_keep_within_ulimit(tmp_path, large, kind, value):
    keys = large[1].splitlines()
    paths = [write(tmp_path / str(i), lines(keys[i::200])) for i in range(200)]
    for arguments in [large[0]], ["-S90%", *paths], ["-S64M", *paths], ["-m", *paths]:
        output_of(*arguments, "--parallel=64", "-o", tmp_path / "out", preexec_fn=limit(kind, value))
        assert (tmp_path / "out").read_bytes() == large[1]


def test_bad_input_is_named_and_nothing_is_written(tmp_path):
    write(tmp_path / "long", b"a\nb\n" + b"x" * (MIB + 1))
    write(tmp_path / "cut.gz", gzip.compress(lines(awkward_keys(1, 1000)))[:-20])
    for name, message in [("absent", b"absent"), ("long", b"long, line 3"), ("cut.gz", b"cut.gz")]:
        result = sort(name, "-o", "out", "--parallel=4", cwd=tmp_path)
        assert result.returncode == 2 and message in result.stderr
    assert sorted(os.listdir(tmp_path)) == ["cut.gz", "long"]


@pytest.mark.parametrize(
    "arguments",
    [
        ["-r"],
        ["-k2"],
        ["-n"],
        ["-z"],
        ["-S", "lots"],
        ["--parallel", "0"],
        ["-c", "-o", "x"],
        ["-c", "a", "b"],
        ["-C", "-c"],
        ["--check=loud"],
        ["--batch-size", "1"],
        ["--files0-from", "absent"],
        ["--files0-from", "-", "a"],
    ],
)
def test_wrong_usage_is_named(arguments):
    result = sort(*arguments)
    assert (result.returncode, result.stdout) == (2, b"")
    assert arguments[0].partition("=")[0].encode() in result.stderr
