# A repeated `cluster recover` was suspected to fail

Suspected by a model. **It did not show.**

On five hosts, of which the two without etcd members were lost in a blackout, a second `recover` succeeded and kept the commit that was made in between. A repeat after etcd was founded anew was not tried.

**Test.** The case `second-recover-fails`.
