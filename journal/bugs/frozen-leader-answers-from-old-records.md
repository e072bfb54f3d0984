# A leader that was frozen with its clocks answered from old records

Left by [the fix for frozen machines](frozen-vm-serves-stale-reads.md), as its author, a model, noted.

**How it showed.** A leader was frozen and replaced, and a table was made. When it resumed, it told an `rm` that there was no such table.

The note had named a repeated `view create`. That was a wrong guess: it writes its request's id, and so is fenced.

**Cause.** Only requests that show tables checked the clock. A refusal, or any other answer that needs no write, went by the lease alone.

**Fix.** The leader's answer to a client now waits for the check (`Node::deliver_and_check_clock`). If that raises doubt, the answer is sent only once the same term has proved its office anew. Otherwise the client asks again, as after a lost reply. `job list` is checked as `ls` is. Status, tickets, pins and the calls of an open read are left out.

A check before the request had been tried earlier, and held writes up for a second whenever the other nodes were paused.

**Test.** The case `frozen-leader-answers-from-old-records`.

**Cost.** One round trip from the leader to another machine for each batch of answers, those to appends too. It is up to a second if no other machine answers. Not timed.
