# A folder that was renamed above the input root mixed two releases

Left by [an earlier fix](renamed-folder-mixes-copies.md), and found by a model that read it.

**How it showed.** As there, but the input root lay inside the renamed folder. The table had 5,000 old keys and 1,000 new.

**Cause.** The search for a renamed folder began at the input root.

**Fix.** It looks at every folder of the path.

**Test.** `input/renamed_folder_above_root_mixes_copies`.

**Cost.** Not timed. A machine with copies that it did not list also leaves its share to the others if entries arrive in two neighbouring folders above the root.
