#include "leader/output_roots.h"

#include <algorithm>

#include "base/checksum.h"

namespace prefixsort {

pb::OutputRootList list_output_roots(const Records& records) {
  return records.get<pb::OutputRootList>("roots", 0).value_or(pb::OutputRootList());
}

pb::OutputRootList record_output_root(Records& records, const pb::RecordOutputRoot& request,
                                      uint64_t unix_ms) {
  pb::OutputRootList list = list_output_roots(records);
  const auto found = std::ranges::find(*list.mutable_roots(), request.root().path(), &pb::OutputRoot::path);
  const bool is_new = found == list.mutable_roots()->end();
  if (request.replaces() != (is_new ? 0 : found->identity())) return list;
  pb::OutputRoot& root = is_new ? *list.add_roots() : *found;
  root = request.root();
  root.set_recorded_unix_ms(unix_ms);
  records.write(Records::Change().put("roots", 0, list), {});
  return list;
}

pb::LastBackup serve_last_backup(Records& records, const pb::LastBackup& request) {
  const uint64_t key = checksum(request.place());
  const auto find = [&] {
    const auto last = records.get<pb::LastBackup>("backup", key);
    const bool counts = last && std::ranges::count(list_output_roots(records).roots(), last->root_identity(),
                                                   &pb::OutputRoot::identity) > 0;
    return counts ? *last : pb::LastBackup();
  };
  // Neither alone will do: an old copy of a place gives its numbers again, and a client's clock may be wrong.
  pb::LastBackup last = find();
  const bool is_overtaken = last.series() == request.series() && last.number() >= request.number() &&
                            last.unix_ms() > request.unix_ms();
  if (request.number() == 0 || is_overtaken) return last;
  records.write(Records::Change().put("backup", key, request), {});
  return find();
}

}  // namespace prefixsort
