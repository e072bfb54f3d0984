#pragma once

#include <map>
#include <numeric>
#include <random>

#include "exchange/origin/origin_slice.h"
#include "exchange/owner/kept_slices.h"

namespace prefixsort {

// Leads straight to origins in the same process. They answer in random order, and every call is recorded.
class TestChannel : public SliceChannel {
 public:
  struct Call {
    size_t position = 0;
    pb::SliceRequest request;
    Counter counter = Counter::kSort;
    uint64_t wire_bytes = 0;  // both ways, under TLS
  };
  struct Options {
    Bounds bounds;
    Packing packing;
    size_t packet_bytes = 0;
    pb::SliceRequest opening;  // for fingerprints
    std::string secret;
    std::map<size_t, SlicePlace> stored;  // by position; the others come from the sources
  };

  TestChannel(const std::vector<SourceRuns>& sources, SpillBudget& budget, Options options)
      : sources_(sources), budget_(budget), options_(std::move(options)) {}

  void start(size_t position, pb::SliceRequest request, Counter counter) override {
    waiting_.push_back({position, std::move(request), counter});
  }

  Answer next() override {
    std::swap(waiting_.at(random_() % waiting_.size()), waiting_.back());
    Call& call = calls.emplace_back(std::move(waiting_.back()));
    waiting_.pop_back();
    if (change_request) change_request(call.request);
    const auto [entry, fresh] =
        origins_.try_emplace(call.position, budget_, options_.packing, options_.packet_bytes);
    OriginSlice& origin = entry->second;
    if (fresh && call.request.step() == pb::SliceRequest::HEADS && options_.stored.contains(call.position)) {
      origin.open(options_.stored[call.position], options_.bounds);
    } else if (fresh) {
      pb::SliceRequest opening = options_.opening;
      opening.set_step(call.request.step());
      origin.open(opening, sources_[call.position],
                  opening.has_bounds() ? Bounds::of_message(opening.bounds()) : options_.bounds,
                  options_.secret);
    }
    pb::SliceReply reply = origin.answer(call.request);
    if (change_reply) change_reply(call, reply);

    constexpr uint64_t kOpeningBytes = 24;   // source, range and epoch
    constexpr uint64_t kEnvelopeBytes = 76;  // two frames, two TLS records and the session's number
    const uint64_t bytes = call.request.ByteSizeLong() + reply.ByteSizeLong();
    call.wire_bytes = bytes + kEnvelopeBytes + (fresh ? kOpeningBytes : 0) + (bytes / (16 << 10) * 22);
    if (reply.more()) start(call.position, {}, call.counter);
    return {call.position, std::move(reply)};
  }

  // Takes the first replies, as a node's gatherer does. Each source's id is its position.
  void gather(KeptSlices& kept) {
    Ids ids(sources_.size());
    std::iota(ids.begin(), ids.end(), 0);
    kept.set_sources(ids);
    for (const size_t position : ids) kept.ask(*this, position);
    while (!kept.is_complete()) kept.add(next());
  }

  bool all_finished() const {
    return std::ranges::all_of(origins_, [](const auto& origin) { return origin.second.finished(); });
  }

  std::vector<Call> calls;
  std::function<void(pb::SliceRequest&)> change_request;
  std::function<void(const Call&, pb::SliceReply&)> change_reply;

 private:
  const std::vector<SourceRuns>& sources_;
  SpillBudget& budget_;
  Options options_;
  std::mt19937_64 random_{sources_.size()};
  std::vector<Call> waiting_;
  std::map<size_t, OriginSlice> origins_;
};

}  // namespace prefixsort
