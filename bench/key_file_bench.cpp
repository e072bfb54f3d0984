// The costs of a key file of version 5 and of a night on it, in one thread, from the page cache.
//
//   key_file_bench FILE FOLDER

#include <fmt/format.h>

#include <fstream>
#include <random>

#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "delta/merge_deltas.h"
#include "delta/range_update.h"
#include "exchange/owner/range_summary.h"
#include "exchange/test_channel.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

double best_us(const std::function<void()>& work) {
  double best = 1e9;
  for (int left = 3; left > 0; --left) {
    const double start = cpu_seconds();
    work();
    best = std::min(best, cpu_seconds() - start);
  }
  return best * 1e6;
}

double per(auto amount, uint64_t count) { return static_cast<double>(amount) / static_cast<double>(count); }

uint64_t bytes_read() {
  std::string name;
  uint64_t bytes = 0;
  std::ifstream("/proc/self/io") >> name >> bytes;
  return bytes;
}

void drain(auto keys) {
  while (keys.next()) continue;
}

struct Bench {
  static constexpr uint64_t kLots = 333;

  // Of the keys whose lot is in [begin, end). Lot 5 is the middle key alone.
  File write(const std::string& name, uint64_t begin, uint64_t end,
             const std::shared_ptr<const KeyModel>& with, KeyFileOptions options = {}) const {
    KeyFileWriter file(File::create(folder / name), options, with);
    const Bounds all;
    RangeSummary summary(file, all, layout);
    SkippingLcp lcp;
    for (uint64_t number = 0; const Entry& each : keys) {
      lcp.pass(each.lcp);
      const uint64_t drawn = checksum(bytes_of(++number)) % kLots;
      const uint64_t lot = number == keys.size() / 2 ? 5 : drawn + (drawn == 5 ? 1 : 0);
      if (lot < begin || lot >= end) continue;
      const Entry entry{each.key, lcp.take(), each.count};
      summary.add(entry);
      file.add(entry);
    }
    pb::SegmentMetadata metadata;
    summary.finish(metadata);
    finish_segment(file, metadata);
    return File::open(folder / name);
  }

  Segment open(uint64_t number) const {
    return {file_name(1, pb::KIND_SEGMENT, number),
            [&](const pb::FileName& name) { return File::open(folder / std::to_string(name.id())); }};
  }

  double look_up_us(const Segment& segment) const {
    constexpr size_t kLookUps = 5000;
    std::mt19937_64 random(keys.size());
    return best_us([&] {
             for (size_t left = kLookUps; left > 0; --left)
               SegmentCursor(segment, {std::string(keys[random() % keys.size()].key)}).next();
           }) /
           kLookUps;
  }

  // Gives those lots to segment `number` - 1, as additions or as all of its keys. Returns the time for each.
  double night_us(uint64_t number, uint64_t begin, uint64_t end, uint64_t keys_per_seek,
                  bool extends = true) const {
    std::vector<SourceRuns> sources(1);
    sources[0].push_back(std::make_unique<KeyFile>(write("run", begin, end, nullptr)));
    const std::string secret(KeyedHash::kSecretBytes, 's');
    const auto connect = [&](const pb::SliceRequest& opening) {
      return std::make_unique<TestChannel>(sources, budget,
                                           TestChannel::Options{{}, {}, 128 << 10, opening, secret});
    };
    return per(
        best_us([&] {
          const Segment base = open(number - 1);
          RangeUpdate update(base, budget, {{}, layout, {}, 1, 0, connect, [] {}, true, keys_per_seek});
          extends ? update.fetch_additions() : update.compare(secret, 180 << 20);
          pb::SegmentMetadata metadata;
          *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, number - 1);
          update.write(medium_of(File::create(folder / std::to_string(number))), nullptr, true, metadata);
        }),
        sources[0][0]->keys());
  }

  void measure_file() const {
    for (const auto& with : {std::shared_ptr<const KeyModel>(), KeyModel::none()}) {
      const double us =
          best_us([&] { drain(KeyFileCursor(KeyFile(write("run", 0, kLots, with, kSourceRunOptions)))); });
      fmt::print("write and read a run of version {}: {:.3f} us a key\n", with ? 5 : 1, per(us, keys.size()));
    }
    const KeyFile file(write("0", 20, kLots, model));
    uint64_t index_bytes = 0;
    for (IndexEntry page; file.index().top().advance(page);) index_bytes += page.bytes;
    fmt::print("{} bytes, {:.0f} a block; pages {:.2f}%, top level {:.4f}%; check {:.0f} MB/s\n",
               file.bytes(), per(file.bytes(), file.blocks()), per(100 * index_bytes, file.bytes()),
               per(100 * file.index().top().memory_bytes(), file.bytes()),
               1 / per(best_us([&] { file.check(); }), file.bytes()));
    fmt::print("us a key: look-up {:.1f}, scan {:.3f}\n", look_up_us(open(0)),
               per(best_us([&] { drain(KeyFileCursor(file)); }), file.keys()));
  }

  void measure_nights() const {
    for (const uint64_t lots : {20, 10, 3, 1}) {
      fmt::print("adding {} in {}: us a key by scan {:.1f}, by seeks {:.1f}\n", lots, kLots,
                 night_us(1, 0, lots, UINT64_MAX), night_us(1, 0, lots, 0));
    }
    for (const uint64_t number : {2, 3, 4})
      fmt::print("on {} deltas: night {:.1f}, look-up {:.1f}\n", number - 1,
                 night_us(number, number, number + 1, 0), look_up_us(open(number - 1)));
    const uint64_t bytes_before = bytes_read();
    const double line_us = night_us(5, 5, 6, 0);
    fmt::print("one line on 4 deltas: {:.0f} us, {} bytes read\n", line_us,
               (bytes_read() - bytes_before) / 3);
    const Segment top = open(4);
    const std::array deltas = {&top.parent()->top(), &top.top()};
    const double us = best_us(
        [&] { merge_deltas(top.top(), *top.parent(), 2, medium_of(File::create(folder / "merged"))); });
    fmt::print("merging two: {:.2f} us a key\n", per(us, deltas[0]->keys() + deltas[1]->keys()));
  }

  void measure_edits() const {
    for (const uint64_t begin : {17, 23}) {
      night_us(1, begin, kLots, 0, false);
      const Segment delta = open(1);
      const KeyFile changed(
          write("changed", std::min<uint64_t>(begin, 20), std::max<uint64_t>(begin, 20), model));
      uint64_t bytes = 0;
      for (uint64_t at = 0; at < delta.top().records(Section::kOrder); ++at)
        bytes += delta.top().record(Section::kOrder, at).size();
      fmt::print("{} 1%: bytes a key as edits {:.2f}, as spans {:.2f}, as keys {:.1f}\n",
                 begin < 20 ? "adding" : "removing", per(bytes, changed.keys()),
                 per(SpanReader(delta.top(), 0).take_record(0, UINT64_MAX).size(), changed.keys()),
                 per(changed.bytes() - model->stored().size(), changed.keys()));
    }
  }

  SortedKeys keys;
  Path folder;
  pb::Layout layout;
  std::shared_ptr<const KeyModel> model;
  mutable SpillBudget budget{.free_bytes = 120 << 20, .folder = folder, .merge_bytes = 24 << 20};
};

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) try {
  using namespace prefixsort;
  if (count != 3) throw std::runtime_error("usage: key_file_bench FILE FOLDER");
  most_index_cache_bytes = 64 << 20;
  const std::string text = read_file(arguments[1]);
  Bench bench{to_entries(lines_of(text)), arguments[2]};
  bench.layout.set_part_bytes(64 << 20);
  KeySample sample;
  for (size_t at = 0; at < bench.keys.size(); ++at)
    if (at / 256 % (1 + (text.size() >> 23)) == 0) sample.add(bench.keys[at]);
  const std::string model = KeyModel::train(sample, 128 << 10);
  bench.model = std::make_shared<const KeyModel>(model);
  fmt::print("a model of {} bytes\n", model.size());
  bench.measure_file();
  bench.measure_nights();
  bench.measure_edits();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
