#include "job/file_owners.h"

#include <algorithm>

#include "base/error.h"

namespace prefixsort {
namespace {

[[noreturn]] void refuse_overlap(const std::string& first, const std::string& second,
                                 const pb::FileListing& listing) {
  fail(Fault::kBadInput,
       "nodes {} and {} would both read some of {}; give each its own files with {{node}}, name one of them "
       "with --nodes, or use --shared",
       first, second, listing.names());
}

}  // namespace

void FileOwners::claim(const std::string& node, pb::ListedInput& listed) {
  const pb::FileListing& listing = listed.listing();
  if (listed.samples().empty()) return;
  if (const auto found = inherited_.find(listing.changes()); found != inherited_.end())
    refuse_overlap(found->second, node, listing);
  for (const uint64_t sample : listed.samples()) {
    const Owner& owner = by_sample_.try_emplace(sample, node, listing.fingerprint()).first->second;
    if (owner.node == node) continue;
    const auto has_that_owner = [&](uint64_t one) {
      return by_sample_.contains(one) && by_sample_.at(one).node == owner.node;
    };
    if (owner.fingerprint != listing.fingerprint() || !std::ranges::all_of(listed.samples(), has_that_owner))
      refuse_overlap(owner.node, node, listing);
    pb::ListedInput none;
    none.mutable_listing()->set_node(listing.node());
    none.mutable_listing()->set_kept_keys(listing.kept_keys());
    listed = std::move(none);
    return;
  }
}

void FileOwners::inherit(const std::string& node, const pb::FileListing& listing) {
  inherited_.emplace(listing.changes(), node);
}

}  // namespace prefixsort
