#include "load/store_chunks.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "load/stall_watch.h"
#include "load/transfers.h"
#include "protocol/ids.h"
#include "protocol/send_file.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr int64_t kRetryForMs = 20'000;
constexpr int kLeastTries = 6;
constexpr int kPartnersPerHolder = 2;

// One chunk on its way to two machines. Copies left by failed tries are in no dataset, so they get deleted.
class Delivery {
 public:
  Delivery(Network& network, Placement& placement, Transfers& transfers, const StoreOptions& options,
           uint64_t bytes, const std::function<void()>& check, std::span<const NodeId> wanted = {})
      : network_(network),
        placement_(placement),
        transfers_(transfers),
        charge_{options.job, Counter::kLoad},
        patience_ms_(std::max(options.patience_ms, kRetryForMs)),
        bytes_(bytes),
        check_(check),
        wanted_(wanted) {}

  // Returns the chunk's id.
  uint64_t run(const File& file) {
    for (;;) {
      placed_ms_ = steady_ms();
      const Placement::Slot slot = placement_.next_slot(placed_ms_, wanted_);
      const pb::FileName name = file_name(charge_.job, pb::KIND_CHUNK, slot.chunk_id);
      if (send(file, name, slot.holder) && add_copy(name, slot.holder)) return slot.chunk_id;
    }
  }

  bool add_copy(const pb::FileName& name, NodeId holder) {
    for (int tried = 0; tried < kPartnersPerHolder; ++tried) {
      const NodeId partner = placement_.next_partner(holder, steady_ms(), wanted_);
      // The second partner only shows which end is at fault, so it gets no more time than the first.
      if (copy(name, holder, partner, failures_ - tried)) return true;
      if (forsaken_ == holder) return false;
      if (forsaken_ == partner) continue;
      if (transfers_.is_sender_at_fault(*last_)) break;
      placement_.report_failure(partner, steady_ms());
    }
    placement_.report_cut_off(holder, steady_ms());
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
    const bool arrived = succeeds(kNoNode, holder, failures_, [&](const Check& check, uint32_t patience_ms) {
      OutgoingFile upload(network_, holder, charge, check, patience_ms);
      upload.append_file(file);
      upload.seal(name);
    });
    if (!arrived && forsaken_ != holder) placement_.report_failure(holder, steady_ms());
    return arrived;
  }

  bool copy(const pb::FileName& name, NodeId holder, NodeId partner, int doublings) {
    const Charge charge = next_charge(copied_);
    return succeeds(holder, partner, doublings, [&](const Check& check, uint32_t patience_ms) {
      pb::Request request;
      *request.mutable_copy_file()->mutable_name() = name;
      request.mutable_copy_file()->set_target(partner);
      request.mutable_copy_file()->set_patience_ms(patience_ms);
      Calls calls(network_, check);
      calls.start(0, holder, request, {charge});
      try {
        calls.next_success();
      } catch (const Error&) {
        // Or the copy would go on taking the holder's link and a worker.
        request.mutable_cancel()->add_tasks(name.id());
        if (calls.in_flight() > 0) calls.start(0, holder, request, {charge_});
        throw;
      }
    });
  }

  bool succeeds(NodeId from, NodeId to, int doublings,
                const std::function<void(const Check&, uint32_t patience_ms)>& transfer) {
    StallWatch stalls(network_, from == kNoNode ? std::vector{to} : std::vector{from, to}, charge_);
    last_ = transfers_.begin(from, to, bytes_, doublings, steady_ms());
    forsaken_ = kNoNode;
    const Check check = [&] {
      check_();
      stalls.check();
      forsake_if_cut_off(from, placed_ms_);
      forsake_if_cut_off(to, last_->began_ms);
      if (transfers_.is_outrun(*last_, steady_ms())) fail(Fault::kUnreachable, "node {} is too slow", to);
    };
    try {
      transfer(check, static_cast<uint32_t>(last_->patience_ms));
    } catch (const Error& error) {
      transfers_.end(*last_, false, steady_ms());
      check_();
      pause_or_give_up(error, to);
      return false;
    }
    transfers_.end(*last_, true, steady_ms());
    if (const int64_t rest_ms = transfers_.rest_ms(*last_, steady_ms()); rest_ms > 0) {
      placement_.report_failure(to, steady_ms(), rest_ms);
    } else if (from != kNoNode) {
      placement_.report_copy(from, to);
    }
    return true;
  }

  // What another chunk has found out about a node, this one need not wait to find out again. A chunk that has
  // failed more than once stays, or verdicts on links that are all bad could keep it from ever arriving.
  void forsake_if_cut_off(NodeId node, int64_t chosen_ms) {
    if (node == kNoNode || failures_ > 1 || !placement_.is_cut_off_since(node, chosen_ms, steady_ms()))
      return;
    forsaken_ = node;
    fail(Fault::kUnreachable, "node {} does not pass its chunks on", node);
  }

  void pause_or_give_up(const Error& error, NodeId to) {
    if (failures_++ == 0) first_failure_ms_ = steady_ms();
    // A node that returns from a cut has its copies called off by the leader.
    const bool is_cut = error.fault() == Fault::kUnreachable || error.fault() == Fault::kCancelled;
    if (!is_cut) refusal_ = error.what();
    // A node that was down from the start is no reason to keep quiet about a full disk.
    if (is_cut && (refusal_.empty() || !placement_.is_spare(to))) cut_ms_ = steady_ms();
    if (failures_ < kLeastTries) return;
    if (steady_ms() - first_failure_ms_ > patience_ms_ ||
        steady_ms() - std::max(first_failure_ms_, cut_ms_) > kRetryForMs) {
      fail(Fault::kFailed, "cannot store the input on two machines: {}; see `prefixsort cluster status`",
           is_cut && !refusal_.empty() ? refusal_ + "; " + error.what() : std::string(error.what()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }

  Network& network_;
  Placement& placement_;
  Transfers& transfers_;
  Charge charge_;
  int64_t patience_ms_;
  uint64_t bytes_;
  const Check& check_;
  std::span<const NodeId> wanted_;
  std::shared_ptr<Transfers::Transfer> last_;
  int64_t placed_ms_ = INT64_MAX;  // when its holder was chosen, if there is a choice
  NodeId forsaken_ = kNoNode;      // the end for which the last transfer was broken off
  bool sent_ = false;
  bool copied_ = false;
  int failures_ = 0;
  int64_t first_failure_ms_ = 0;
  int64_t cut_ms_ = 0;   // when the network last failed it
  std::string refusal_;  // the last error that was not the network's
};

}  // namespace

pb::Dataset store_chunks(Network& network, const ChunkSource& next, Placement& placement,
                         const StoreOptions& options) {
  Crew crew;
  const std::function<void()> check = [&] {
    options.check();
    if (crew.has_failed()) fail(Fault::kCancelled, "the load has failed");
  };
  Transfers transfers;
  std::mutex mutex;
  pb::Dataset dataset;
  crew.run(options.threads, [&] {
    while (std::optional<NewChunk> chunk = next(check)) {
      const ChunkFile& file = chunk->file;
      chunk->description.set_id(
          Delivery(network, placement, transfers, options, file.file().size(), check, chunk->wanted)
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
  dataset.MergeFrom(store_chunks(network, next_headers, placement,
                                 {options.job, 1, options.check, options.stored, options.patience_ms}));
  std::sort(dataset.mutable_chunks()->begin(), dataset.mutable_chunks()->end(),
            [](const pb::Chunk& a, const pb::Chunk& b) { return a.id() < b.id(); });
  return dataset;
}

void copy_again(Network& network, const pb::Shortfall& shortfall, Placement& placement,
                const StoreOptions& options) {
  Transfers transfers;
  Crew().share(shortfall.singles().size(), options.threads, [&](size_t at) {
    const pb::Shortfall::Single& single = shortfall.singles(static_cast<int>(at));
    Delivery(network, placement, transfers, options, kMostChunkBytes, options.check)
        .add_copy(file_name(single.job(), pb::KIND_CHUNK, single.chunk()), single.holder());
  });
}

}  // namespace prefixsort
