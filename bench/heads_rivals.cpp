// One node of a small cluster that sorts in one of three ways. bench/heads_rivals.py starts and times it.
//
//   heads_rivals WAY NODE NODES RANGES HOST FOLDER FILE...
//
//   ties     the product's exchange: the owner asks for more of tied heads
//   hashedL  hashed prefix doubling from L bytes on, and then heads and tails
//   wordsL   the same, but a head goes on to the end of its word, which packs better
//   whole    whole front-coded keys, all counted as sorting
//
// All share the sorter, splitters, model, packets, network and merge. The node takes turns with its driver:
// it prints a line, and waits for one. Only the exchange lies between "ready" and "done".

#include <iostream>
#include <regex>
#include <sstream>

#include "base/usage.h"
#include "exchange/origin_slice.h"
#include "exchange/range_pull.h"
#include "exchange/training.h"
#include "hashed_prefixes.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

constexpr size_t kPacketBytes = 64 << 10;
constexpr size_t kModelBytes = 32 << 10;
constexpr size_t kRangesAtOnce = 5;

std::string take_turn(const std::string& said) {
  std::cout << said << '\n' << std::flush;
  std::string heard;
  if (!std::getline(std::cin, heard)) std::_Exit(0);
  return heard;
}

size_t first_hashed_bytes(const std::string& way) {
  if (way == "ties" || way == "whole") return 0;
  std::smatch match;
  if (!std::regex_match(way, match, std::regex("(?:hashed|words)([1-9][0-9]*)")))
    fail(Fault::kUsage, "no way {}", way);
  return std::stoul(match[1]);
}

class RivalNode {
 public:
  explicit RivalNode(const std::vector<std::string>& words)
      : way_(words[0]),
        first_hashed_bytes_(first_hashed_bytes(way_)),
        self_(std::stoul(words[1])),
        ranges_(std::stoul(words[3])),
        folder_(words[5]),
        mesh_(self_, std::stoul(words[2]), words[4], [this](const auto& request) { return serve(request); }) {
    sort_input({words.begin() + 6, words.end()});
  }

  [[noreturn]] void run() {
    std::istringstream addresses(take_turn(std::to_string(mesh_.port())));
    mesh_.set_addresses({std::istream_iterator<std::string>(addresses), {}});
    const uint64_t most_hashes = share_plan();
    const ByteCounts before = mesh_.sent();
    take_turn("ready");

    const uint64_t cpu_before_ms = process_cpu_ms();
    const int64_t start_ms = steady_ms();
    unsigned rounds = first_hashed_bytes_ > 0 ? hashed_->settle(mesh_, first_hashed_bytes_, most_hashes) : 0;
    const int64_t hashing_ms = steady_ms() - start_ms;
    if (way_.starts_with("words")) hashed_->end_heads_at_words();
    settled_.set_value();
    rounds += own_ranges();
    take_turn("done");

    const uint64_t cpu_ms = process_cpu_ms() - cpu_before_ms;
    const auto sent = [&](Counter counter) {
      return mesh_.sent()[static_cast<size_t>(counter)] - before[static_cast<size_t>(counter)];
    };
    for (;;) {
      take_turn(fmt::format(
          R"({{"sort": {}, "tails": {}, "prefix_sum": {}, "rounds": {}, "hashing_ms": {}, "cpu_ms": {}}})",
          sent(Counter::kSort), sent(Counter::kReplication), print_ranges(), rounds, hashing_ms, cpu_ms));
    }
  }

 private:
  // Hashing reads each key in every round, so the keys also stay in memory, as they do in the paper.
  void sort_input(std::vector<Path> paths) {
    LineReader input(open_files(std::move(paths)));
    std::atomic<unsigned> names = 0;
    const auto new_path = [&] { return folder_ / fmt::format("run-{}-{}", self_, names++); };
    const RunOptions options{.memory_bytes = 256 << 20, .file = kSourceRunOptions, .new_path = new_path};
    for (const Path& path : write_runs(input, options).paths)
      runs_.push_back(std::make_unique<KeyFile>(File::open(path)));
    for (SliceCursor cursor(runs_, {}); cursor.next();)
      keys_.emplace_back(cursor.entry()).key = texts_.emplace_back(cursor.entry().key);
    hashed_.emplace(keys_);
  }

  // From the first node's keys alone, which suits shuffled input. One model serves heads and tails.
  std::string make_plan() const {
    pb::SharedPlan plan;
    pb::TrainModels request;
    request.set_max_bytes(kModelBytes);
    pb::Models& models = *plan.mutable_models();
    models.set_fold_cdx(train_models(runs_, request, 0).fold_cdx());
    std::string sample;
    std::vector<size_t> ends;
    for (const Entry& entry : keys_) {
      append_piece(entry.key, entry.lcp, models.fold_cdx(), sample);
      ends.push_back(sample.size());
    }
    KeyList splitters;
    for (size_t range = 1; range < ranges_ && !keys_.empty(); ++range)
      splitters.add(keys_[std::ranges::lower_bound(ends, range * sample.size() / ranges_) - ends.begin()].key,
                    0);
    plan.set_splitters(splitters.stored());
    models.set_text_model(TextModel::train(sample, kModelBytes));
    return plan.SerializeAsString();
  }

  // This round also opens every connection. Returns the most hashes that the next can have.
  uint64_t share_plan() {
    const Mesh::Messages counts(mesh_.nodes(), std::to_string(hashed_->most_hashes(first_hashed_bytes_)));
    uint64_t most_hashes = 0;
    const Mesh::Messages plans = mesh_.round(counts, [&](const Mesh::Messages& all) {
      for (const std::string& count : all) most_hashes += std::stoul(count);
      return Mesh::Messages(all.size(), self_ == 0 ? make_plan() : "");
    });
    plan_.emplace(parse<pb::SharedPlan>(plans[0]));
    mesh_.round(counts, std::identity());  // all bytes of the plan are now counted
    return most_hashes;
  }

  pb::SliceReply serve(const pb::SliceRequest& request) {
    has_settled_.wait();
    const Bounds bounds = Bounds::of_range(plan_->splitters, request.range());
    const bool local = request.range() % mesh_.nodes() == self_;
    if (first_hashed_bytes_ > 0) return serve_hashed(request, bounds, local ? Codec::kNone : Codec::kSmall);
    const auto [entry, fresh] = slices_.try_emplace(request.range(), budget_, plan_->packing, kPacketBytes);
    OriginSlice& slice = entry->second;
    if (fresh && local) slice.stay_local();
    if (fresh && way_ == "whole") slice.waive_budget();
    if (fresh) slice.open_heads(runs_, bounds);
    return slice.answer(request);
  }

  // The owner merges as it does for ties, so a head that is too short would show here.
  pb::SliceReply serve_hashed(const pb::SliceRequest& request, const Bounds& bounds, Codec codec) {
    std::deque<std::string>& unsent = hashed_packets_[request.range()];
    if (request.step() != pb::SliceRequest::NEXT_PACKET) {
      Scratch scratch(budget_);
      SpillBuffer packets(scratch);
      PacketWriter out(packets, kPacketBytes, codec, plan_->packing.model.get());
      if (request.step() == pb::SliceRequest::HEADS) {
        hashed_->write_heads(bounds, out);
      } else if (request.step() == pb::SliceRequest::TAILS) {
        hashed_->write_tails(bounds, plan_->packing.fold_cdx, out);
      } else {
        fail(Fault::kFailed, "hashing left a tie");
      }
      out.finish();
      for (SpillBuffer::Reader reader(packets); reader.more();) unsent.emplace_back(reader.fields().sized());
    }
    pb::SliceReply reply;
    if (unsent.empty()) return reply;
    reply.set_packet(std::move(unsent.front()));
    unsent.pop_front();
    reply.set_more(!unsent.empty());
    return reply;
  }

  Path segment_path(size_t range) const { return folder_ / fmt::format("segment-{}", range); }

  // Returns the most tie rounds that a range took.
  unsigned own_ranges() {
    std::atomic<size_t> next = self_;
    const auto own = [&] {
      unsigned rounds = 0;
      for (size_t range = 0; (range = next.fetch_add(mesh_.nodes())) <= plan_->splitters.size();) {
        SegmentWriter::Options options{.bounds = Bounds::of_range(plan_->splitters, range)};
        options.layout.set_part_bytes(1 << 30);
        Mesh::Channel channel(mesh_, range);
        RangePull pull(channel, budget_, plan_->packing, mesh_.nodes(), range);
        pull.settle_order(options.bounds);
        SegmentWriter writer(File::create(segment_path(range)), options);
        pull.merge(writer);
        writer.finish({});
        rounds = std::max(rounds, pull.tie_rounds());
      }
      return rounds;
    };
    std::array<std::future<unsigned>, kRangesAtOnce> owners;
    for (auto& owner : owners) owner = std::async(std::launch::async, own);
    unsigned rounds = 0;
    for (auto& owner : owners) rounds = std::max(rounds, owner.get());
    return rounds;
  }

  // Writes the segments as text. Returns their share of D, without the LCPs across their edges.
  uint64_t print_ranges() const {
    uint64_t prefix_sum = 0;
    for (size_t range = self_; range <= plan_->splitters.size(); range += mesh_.nodes()) {
      const KeyFile segment(File::open(segment_path(range)));
      KeyFileCursor cursor(segment);
      std::string text;
      for_each_with_prefix(cursor, [&](const Entry& entry, size_t prefix) {
        prefix_sum += prefix * entry.count;
        for (uint64_t copy = 0; copy < entry.count; ++copy) text.append(entry.key) += '\n';
        return true;
      });
      File::create(folder_ / fmt::format("part-{:06}", range)).write_at(0, text);
    }
    return prefix_sum;
  }

  std::string way_;
  size_t first_hashed_bytes_;  // 0 in the other ways
  NodeId self_;
  size_t ranges_;
  Path folder_;
  SpillBudget budget_{INT64_MAX, 64 << 10, folder_};
  SourceRuns runs_;
  std::deque<std::string> texts_;
  SortedKeys keys_;
  std::optional<HashedPrefixes> hashed_;
  std::optional<Plan> plan_;
  std::promise<void> settled_;
  std::future<void> has_settled_ = settled_.get_future();
  std::map<uint32_t, OriginSlice> slices_;  // by range
  std::map<uint32_t, std::deque<std::string>> hashed_packets_;
  Mesh mesh_;
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** words) {
  std::optional<prefixsort::RivalNode> node;  // never destroyed, since its peers may still be calling
  try {
    if (count < 8) throw std::invalid_argument("usage: WAY NODE NODES RANGES HOST FOLDER FILE...");
    node.emplace(std::vector<std::string>(words + 1, words + count)).run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "heads_rivals: {}\n", error.what());
    std::_Exit(1);
  }
}
