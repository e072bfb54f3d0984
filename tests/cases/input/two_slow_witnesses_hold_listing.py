"""As two-slow-witnesses-lend-time, whose mark excuses any failure. The job must at least end its listing."""

from cases.input.two_slow_witnesses_lend_time import follow_job


def show(control):
    status, seconds = follow_job(control)
    is_past_listing = status["state"] == "committed" or status["state"] == "running" and status["done"] > 0
    return not is_past_listing, f"after {seconds:.0f} s the job's status is {status}"
