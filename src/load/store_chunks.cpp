#include "load/store_chunks.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "load/stall_watch.h"
#include "protocol/ids.h"
#include "protocol/send_file.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr int64_t kRetryForMs = 20'000;
constexpr int kLeastTries = 6;
constexpr int kPartnersPerHolder = 2;
// For a node that still answers while its disk hangs: a minute, and 50 KB a second.
constexpr int64_t transfer_limit_ms(uint64_t bytes) { return 60'000 + static_cast<int64_t>(bytes / 50); }

// One chunk on its way to two machines. Copies left by failed tries are in no dataset, so they get deleted.
class Delivery {
 public:
  Delivery(Network& network, Placement& placement, uint64_t job, uint64_t bytes,
           const std::function<void()>& check, std::span<const NodeId> wanted = {})
      : network_(network),
        placement_(placement),
        charge_{job, Counter::kLoad},
        bytes_(bytes),
        check_(check),
        wanted_(wanted) {}

  // Returns the chunk's id.
  uint64_t run(const File& file) {
    for (;;) {
      const Placement::Slot slot = placement_.next_slot(steady_ms(), wanted_);
      const pb::FileName name = file_name(charge_.job, pb::KIND_CHUNK, slot.chunk_id);
      if (!send(file, name, slot.holder)) continue;
      if (add_copy(name, slot.holder)) return slot.chunk_id;
      placement_.report_cut_off(slot.holder, steady_ms());
    }
  }

  bool add_copy(const pb::FileName& name, NodeId holder) {
    for (int tried = 0; tried < kPartnersPerHolder; ++tried) {
      const NodeId partner = placement_.next_partner(holder, steady_ms(), wanted_);
      if (!copy(name, holder, partner)) continue;
      placement_.report_copy(holder, partner);
      return true;
    }
    return false;
  }

 private:
  using Check = std::function<void()>;

  // Nobody knows how far a failed try got, so all of the next one counts as repeated.
  Charge next_charge(bool& tried) const {
    Charge charge = charge_;
    charge.repeated = std::exchange(tried, true);
    return charge;
  }

  bool send(const File& file, const pb::FileName& name, NodeId holder) {
    const Charge charge = next_charge(sent_);
    return succeeds({holder},
                    [&](const Check& check) { send_file(network_, file, holder, name, charge, check); });
  }

  bool copy(const pb::FileName& name, NodeId holder, NodeId partner) {
    pb::Request request;
    *request.mutable_copy_file()->mutable_name() = name;
    request.mutable_copy_file()->set_target(partner);
    const Charge charge = next_charge(copied_);
    return succeeds({holder, partner}, [&](const Check& check) {
      Calls calls(network_, check);
      calls.start(0, holder, request, {charge});
      calls.next_success();
    });
  }

  // A failure is blamed on the last of the nodes, which is the one that receives.
  bool succeeds(const std::vector<NodeId>& nodes, const std::function<void(const Check&)>& transfer) {
    StallWatch stalls(network_, nodes, charge_);
    const int64_t deadline_ms = steady_ms() + transfer_limit_ms(bytes_);
    try {
      transfer([&] {
        check_();
        stalls.check();
        if (steady_ms() > deadline_ms) fail(Fault::kUnreachable, "node {} is too slow", nodes.back());
      });
      return true;
    } catch (const Error& error) {
      check_();
      placement_.report_failure(nodes.back(), steady_ms());
      pause_or_give_up(error);
      return false;
    }
  }

  void pause_or_give_up(const Error& error) {
    if (failures_++ == 0) first_failure_ms_ = steady_ms();
    if (failures_ < kLeastTries) return;
    if (steady_ms() - first_failure_ms_ > kRetryForMs) {
      fail(Fault::kFailed, "cannot store the input on two machines: {}; see `prefixsort cluster status`",
           error.what());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }

  Network& network_;
  Placement& placement_;
  Charge charge_;
  uint64_t bytes_;
  const Check& check_;
  std::span<const NodeId> wanted_;
  bool sent_ = false;
  bool copied_ = false;
  int failures_ = 0;
  int64_t first_failure_ms_ = 0;
};

}  // namespace

pb::Dataset store_chunks(Network& network, const ChunkSource& next, Placement& placement,
                         const StoreOptions& options) {
  Crew crew;
  const std::function<void()> check = [&] {
    options.check();
    if (crew.has_failed()) fail(Fault::kCancelled, "the load has failed");
  };
  std::mutex mutex;
  pb::Dataset dataset;
  crew.run(options.threads, [&] {
    while (std::optional<NewChunk> chunk = next(check)) {
      const ChunkFile& file = chunk->file;
      chunk->description.set_id(
          Delivery(network, placement, options.job, file.file().size(), check, chunk->wanted)
              .run(file.file()));
      *chunk->description.mutable_totals() = to_message(file.totals());
      options.stored(file.totals().bytes);
      const std::lock_guard lock(mutex);
      *dataset.add_chunks() = std::move(chunk->description);
    }
  });
  return dataset;
}

pb::Dataset store_chunks(Network& network, ChunkCutter& cutter, Placement& placement,
                         const StoreOptions& options) {
  const auto next = [&](const std::function<void()>& check) -> std::optional<NewChunk> {
    std::optional<ChunkFile> file = cutter.next(check);
    return file ? std::optional(NewChunk{std::move(*file)}) : std::nullopt;
  };
  pb::Dataset dataset = store_chunks(network, next, placement, options);
  const auto next_headers = [&](const std::function<void()>& /*check*/) -> std::optional<NewChunk> {
    std::optional<ChunkFile> file = cutter.take_headers();
    if (!file) return std::nullopt;
    NewChunk chunk{std::move(*file)};
    chunk.description.set_header(true);
    return chunk;
  };
  dataset.MergeFrom(
      store_chunks(network, next_headers, placement, {options.job, 1, options.check, options.stored}));
  std::sort(dataset.mutable_chunks()->begin(), dataset.mutable_chunks()->end(),
            [](const pb::Chunk& a, const pb::Chunk& b) { return a.id() < b.id(); });
  return dataset;
}

void copy_again(Network& network, const pb::Shortfall& shortfall, Placement& placement,
                const StoreOptions& options) {
  Crew().share(shortfall.singles().size(), options.threads, [&](size_t at) {
    const pb::Shortfall::Single& single = shortfall.singles(static_cast<int>(at));
    Delivery(network, placement, options.job, kMostChunkBytes, options.check)
        .add_copy(file_name(single.job(), pb::KIND_CHUNK, single.chunk()), single.holder());
  });
}

}  // namespace prefixsort
