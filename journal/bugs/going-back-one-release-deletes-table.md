# Starting 0.7.0 on an upgraded cluster deleted both copies of ranges

Found by a tester, a model. **It is fixed.**

**How it showed.** After three merges, four of six nodes started on 0.7.0. Its leader took a layered manifest for a whole one, and deleted the segments that only lower layers name.

**Cause.** 0.8.0 added layered manifests and left the data folder's version at 2. Only a comment asked for it to be raised.

**Fix.** The version is now 3, and a node marks its folder before it opens its data or its catalogue. The new case showed that 0.8.0 rewrites `agreed/bundle` before it looks at the version, so a node now looks first of all. A test now compares the records' schemas and the formats' version numbers with those that each released version of the folder had. It cannot see a field whose meaning changes.

**Test.** The cases `going-back-one-release-deletes-table` and `going-back-touches-nothing`, with the real 0.7.0 and 0.8.0, and `tests/test_folder_version.py`.

**Cost.** A folder that this release has opened once is refused by 0.8.0, even if nothing was written to it.
