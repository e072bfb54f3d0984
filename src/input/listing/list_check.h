#pragma once

#include "input/listing/listing.h"

namespace prefixsort {

// What one machine makes of another's list of shared files.
struct ListCheck {
  enum class Verdict : uint8_t {
    kAgrees,    // it sees every listed file, and has seen no other that is still there
    kIsBehind,  // it cannot find a listed file, or it has another and is proved to be out of date or to lack
                // the mount
    kObjects,   // the list may lack a file, or is proved to be out of date
  };
  Verdict verdict = Verdict::kAgrees;
  std::string file;         // on which they differ
  bool has_copies = false;  // a listed file has another time of change here
};

// `view` is what this machine has listed, before the list was made, so a file that has arrived since is in
// neither or only in the list. Each file on which they differ is looked up again, past any cached listing. If
// they still differ, the only proof is the time of one and the same file or folder, as each side sees it.
// If files may have come or gone since the view, `walk` takes a new one.
ListCheck check_list(const Listing& list, const Listing& view, const std::function<Listing()>& walk);

// The list, with the times of change that this machine's copies have had from its `view` on. A reader then
// knows them as well as the lister knows its own files.
Listing with_own_times(const Listing& list, const Listing& view);

}  // namespace prefixsort
