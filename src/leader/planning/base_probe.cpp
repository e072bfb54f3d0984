#include "leader/planning/base_probe.h"

#include "format/key_block.h"
#include "protocol/timing.h"

namespace prefixsort {

constexpr uint64_t kDraws = 24;

// A key crosses four times, beside the framing.
BaseProbe::BaseProbe(RunningJob& job, const Base& base, const SourceSet& source_set, const KeyList& sample,
                     uint64_t most_bytes)
    : job_(job),
      base_(base),
      most_bytes_(most_bytes),
      most_key_bytes_(std::min(most_bytes / kDraws / 7, kMaxKeyBytes)) {
  // Each draw starts at a sample, by weight, in a source whose keys reach that far.
  const size_t sources = source_set.sources.size();
  const uint64_t stride = std::max<uint64_t>(1, sample.total_count() / kDraws);
  uint64_t passed = stride / 2;
  uint64_t draws = 0;
  for (KeyList::Cursor cursor(sample); cursor.next();) {
    const std::string from(cursor.entry().key.substr(0, most_key_bytes_));
    for (passed += cursor.entry().count; passed >= stride && draws < kDraws; passed -= stride, ++draws) {
      for (size_t step = 0; step < sources; ++step) {
        const size_t at = ((draws * sources / kDraws) + draws + step) % sources;
        const SourceSet::Extent& extent = source_set.extents[at];
        if (from < extent.first.substr(0, from.size()) || from.substr(0, extent.last.size()) > extent.last)
          continue;
        read_key(origin_of(source_set.sources[at]),
                 file_name(job.record.id(), pb::KIND_SOURCE, source_set.sources[at]), from,
                 std::bind_front(&BaseProbe::look_up, this));
        break;
      }
    }
  }
}

void BaseProbe::look_up(const Key& key) {
  if (!key) return;
  const size_t range =
      base_.version.splitters.count_while([&](std::string_view bound) { return bound <= *key; });
  const auto compare = [=, this](const Key& held) {
    ++drawn_;
    found_ += held == key ? 1 : 0;
  };
  const NodeId holder = base_.first_holder(range, job_.world);
  if (holder == kNoNode) return compare(std::nullopt);
  read_key(holder, base_.version.file(range), *key, compare);
}

// Gives `take` the start of the file's first key from `from` on, if there is one.
void BaseProbe::read_key(NodeId node, const pb::FileName& name, const std::string& from,
                         const std::function<void(const Key&)>& take) {
  pb::Request request;
  pb::ReadKeys& read = *request.mutable_read_keys();
  *read.mutable_name() = name;
  read.mutable_bounds()->set_from(from);
  read.set_max_bytes(1);
  read.set_max_key_bytes(most_key_bytes_);
  read.set_first_only(true);
  ++open_calls_;
  job_.call(node, request, overdue_limit_ms(job_.nodes()), [=, this](const Reply& reply) {
    --open_calls_;
    job_.budget.charge(reply.error ? most_bytes_ / (2 * kDraws)
                                   : reply.request_wire_bytes + reply.reply_wire_bytes);
    if (reply.error) return;
    const auto page = parse<pb::KeyPage>(reply.body);
    BlockCursor keys(page.block());
    take(keys.next() ? Key(keys.entry().key) : std::nullopt);
  });
}

}  // namespace prefixsort
