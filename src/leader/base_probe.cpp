#include "leader/base_probe.h"

#include "format/key_block.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr uint64_t kDraws = 24;

// Calls `done` as its last call ends.
struct Probe {
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;
  Probe(Probed then, uint64_t bytes) : done(std::move(then)), most_bytes(bytes) {}

  // A key crosses four times, beside the framing.
  uint32_t most_key_bytes() const {
    return static_cast<uint32_t>(std::min(most_bytes / kDraws / 7, kMaxKeyBytes));
  }

  void end_call() {
    if (--open_calls == 0) done(drawn == 0 ? 1 : found / drawn, cost_bytes);
  }

  Probed done;
  uint64_t most_bytes;
  uint64_t cost_bytes = 0;
  size_t open_calls = 1;
  double drawn = 0;
  double found = 0;
};

// Gives `take` the start of the file's first key from `from` on, if there is one.
void read_key(LeaderContext& context, uint64_t job, const std::shared_ptr<Probe>& probe, NodeId node,
              const pb::FileName& name, const std::string& from,
              const std::function<void(std::optional<std::string>)>& take) {
  pb::Request request;
  pb::ReadKeys& read = *request.mutable_read_keys();
  *read.mutable_name() = name;
  read.mutable_bounds()->set_from(from);
  read.set_max_bytes(1);
  read.set_max_key_bytes(probe->most_key_bytes());
  read.set_first_only(true);
  ++probe->open_calls;
  const int64_t timeout_ms = overdue_limit_ms(context.registry.world().nodes.size());
  context.registry.call(node, request, {job, Counter::kSort}, timeout_ms, [=](const Reply& reply) {
    probe->cost_bytes +=
        reply.error ? probe->most_bytes / (2 * kDraws) : reply.request_wire_bytes + reply.reply_wire_bytes;
    if (!reply.error) {
      const auto page = parse<pb::KeyPage>(reply.body);
      BlockCursor keys(page.block());
      take(keys.next() ? std::optional<std::string>(keys.entry().key) : std::nullopt);
    }
    probe->end_call();
  });
}

}  // namespace

void probe_base(LeaderContext& context, uint64_t job, const Base& base, const SourceSet& source_set,
                const KeyList& sample, uint64_t most_bytes, const Probed& done) {
  const auto probe = std::make_shared<Probe>(done, most_bytes);
  const auto look_up = [&context, &base, job, probe](const std::optional<std::string>& key) {
    if (!key) return;
    const size_t range =
        base.version.splitters.count_while([&](std::string_view bound) { return bound <= *key; });
    const NodeId holder = base.first_holder(range, context.registry.world());
    probe->drawn += holder == kNoNode ? 1 : 0;
    if (holder == kNoNode) return;
    read_key(context, job, probe, holder, base.version.segment(range), *key,
             [=](const std::optional<std::string>& held) {
               ++probe->drawn;
               probe->found += held == key ? 1 : 0;
             });
  };
  // Each draw starts at a sample, by weight, in a source whose keys reach that far.
  const uint64_t stride = std::max<uint64_t>(1, sample.total_count() / kDraws);
  uint64_t passed = stride / 2;
  uint64_t draws = 0;
  for (KeyList::Cursor cursor(sample); cursor.next();) {
    const std::string from(cursor.entry().key.substr(0, probe->most_key_bytes()));
    for (passed += cursor.entry().count; passed >= stride && draws < kDraws; passed -= stride, ++draws) {
      for (size_t step = 0; step < source_set.sources.size(); ++step) {
        const size_t at =
            ((draws * source_set.sources.size() / kDraws) + draws + step) % source_set.sources.size();
        const SourceSet::Extent& extent = source_set.extents[at];
        if (from < extent.first.substr(0, from.size()) || from.substr(0, extent.last.size()) > extent.last)
          continue;
        const uint64_t source = source_set.sources[at];
        read_key(context, job, probe, origin_of(source), file_name(job, pb::KIND_SOURCE, source), from,
                 look_up);
        break;
      }
    }
  }
  probe->end_call();
}

}  // namespace prefixsort
