# A rig that shows the gap of the full size

## The question for real machines

Does `bench.rig --like-full-size` lose its time where 64 real machines do, so that a change which gains on it will gain there? Does `job explain` agree with
those machines' kernel counters? And what do disks of 150 MB/s cost? One machine cannot say, since its slow cores and disks are our own inventions.
