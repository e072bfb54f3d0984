#include "delta/removals.h"

namespace prefixsort {

// A prefix that lies far below `from` can still match, so those are read from the start.
RemovalFilter::RemovalFilter(const Removals& removals, const std::string& from)
    : keys_(removals.keys, {from}),
      prefixes_(removals.prefixes, {}),
      has_key_(keys_.next()),
      has_prefix_(prefixes_.next()) {}

bool RemovalFilter::removes(std::string_view key) {
  // A prefix that is below a key and does not start it starts no later key either.
  for (; has_prefix_ && prefixes_.entry().key <= key; has_prefix_ = prefixes_.next()) {
    if (key.starts_with(prefixes_.entry().key)) return true;
  }
  while (has_key_ && keys_.entry().key < key) has_key_ = keys_.next();
  return has_key_ && keys_.entry().key == key;
}

}  // namespace prefixsort
