"""One disk of four has room for its node's sorted share and for a range or two, so it fills in the exchange
of a plain first night on shared input. With one machine at fault the job must succeed. Up to 45 jobs are
tried, each with a little more room. In the control, that disk is full from the start."""

from cases.rig.disks import fill_up
from cases.rig.inputs import digest_of, generate
from cases.nights.full_origin_fails_merge import leave_room, measure_run, start_with_one_small_disk


def show(control):
    c, disk = start_with_one_small_disk("256M")
    path = generate("keys", "cdx", "--bytes", "40M")
    run_bytes, wanted = measure_run(c, disk, path), digest_of(path)
    for turn in range(45):
        if control:
            fill_up(disk)
        else:
            leave_room(c, disk, run_bytes + 280_000 + 20_000 * turn)
        status, _, said = c.attempt("submit", "index", "--shared", path, "--from-scratch")
        if status != 0:
            c.show_events(3, "recovery_file_not_sent", 1)
            return True, f"with only n3's disk full, job {turn + 1} exits {status}: {said[-250:]}"
        if turn == 44:
            assert c.digest("index") == wanted
        c.must("rm", "index")
    return False, "all jobs committed"
