# A slow repeat of a large append was stored twice

Found by a tester, a model.

**How it showed.** A large append was repeated under its request id within seconds, but its upload ended after the id's ten minutes. Both were stored.

**Cause.** A post first showed its id, and took its ticket, once its lines had been read. By then the id had been dropped, and the fresh ticket hid that.

**Fix.** `OpenPost` looks the id up before the first byte is read, and every minute from then on. A look that finds nothing renews the ticket, and one that finds the id is remembered. A repeat is only compared, and not uploaded. Small posts and the command do the same.
The leader could have kept all ids while an older request is open, but one slow upload would then fill its room for ids, and stop all appends.

**Test.** The case `appends/slow_repeat_of_large_append_is_doubled`.

**Cost.** A post with a request id makes one more call to the leader.
