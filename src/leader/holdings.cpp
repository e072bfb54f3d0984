#include "leader/holdings.h"

#include <utility>

namespace prefixsort {

void Holdings::add(NodeId node, const pb::Holding& holding) {
  OnNode& held = nodes_[node];
  JobFiles& files = jobs_[holding.name().job()];
  const uint64_t growth =
      holding.bytes() - std::exchange(held.files[to_key(holding.name())], holding.bytes());
  held.bytes += growth;
  files.stored_bytes += growth;
  files.add(node, holding);
}

void Holdings::remove(NodeId node, const pb::FileName& name) {
  OnNode& held = nodes_[node];
  const auto entry = held.files.extract(to_key(name));
  if (!entry) return;
  JobFiles& files = jobs_[name.job()];
  held.bytes -= entry.mapped();
  files.stored_bytes -= entry.mapped();
  files.remove(node, name);
}

void Holdings::clear(NodeId node) {
  for (const auto& files = nodes_[node].files; !files.empty();) remove(node, to_name(files.begin()->first));
}

void Holdings::forget_if_empty(uint64_t job) {
  if (jobs_[job].empty()) jobs_.erase(job);
}

}  // namespace prefixsort
