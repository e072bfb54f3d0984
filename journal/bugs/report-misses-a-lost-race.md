# A report missed the last bytes of a lost race

Found by a fixer, with the fault harness.

**How it showed.** In one run of nine of `audit_cut_third_leader`, a committed job's report was 52 KB below the least that the kernel's count allows, with `unknown` empty. It had five races on 8 Mbit/s links, and a loser was called off 0.2 s before the commit.

**Likely cause.** Replies to work that was called off go on leaving. The leader waited for the counts to stand still only if the job had not committed.

**Fix.** It also waits if the job had a race, or did work again after a fault.

**Test.** That scenario, which showed it only once, so nothing proves this cause. A second model later ran it ten times on a busy machine, and all passed.

**Cost.** Such a job's verdict is shown at least one round of counts and 0.2 s later.
