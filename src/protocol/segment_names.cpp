#include "protocol/segment_names.h"

#include <map>

#include "base/error.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// The attempts of one leader at one job differ only in these bits.
constexpr uint64_t kSerialMask = UINT32_MAX;

FileKey stem_of(pb::FileName name) {
  name.set_id(name.id() & ~kSerialMask);
  return to_key(name);
}

}  // namespace

pb::SegmentNames pack_names(const std::vector<pb::FileName>& names) {
  pb::SegmentNames packed;
  std::map<FileKey, uint64_t> stems;
  for (const pb::FileName& name : names) {
    if (const auto [stem, fresh] = stems.emplace(stem_of(name), stems.size()); fresh)
      *packed.add_stems() = to_name(stem->first);
  }
  for (const pb::FileName& name : names)
    packed.add_picks(((name.id() & kSerialMask) * stems.size()) + stems.at(stem_of(name)));
  return packed;
}

std::vector<pb::FileName> unpack_names(const pb::SegmentNames& packed) {
  const uint64_t stems = packed.stems().size();
  std::vector<pb::FileName> names;
  for (const uint64_t pick : packed.picks()) {
    if (stems == 0) fail(Fault::kCorrupt, "a list of segments names no job");
    pb::FileName& name = names.emplace_back(packed.stems(static_cast<int>(pick % stems)));
    name.set_id(name.id() + (pick / stems));
  }
  return names;
}

}  // namespace prefixsort
