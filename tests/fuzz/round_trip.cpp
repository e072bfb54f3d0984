#include <random>
#include <ranges>

#include "base/cpu.h"
#include "format/key_file_layout.h"
#include "targets.h"

namespace prefixsort::fuzz {
namespace {

// The input's lines, and near relatives of some.
Keys keys_from(std::string_view input, std::mt19937_64& random) {
  constexpr std::string_view kOddBytes("\0\1\t\r\x1f  !\"0\xff", 11);
  Keys keys;
  const bool has_long_keys = random() % 100 == 0;
  std::string last;
  for (const auto line : std::views::split(input, '\n')) {
    std::string key(line.begin(), line.end());
    keys[key] = random() % 4 == 0 ? 1 + (random() >> (26 + (random() % 38))) : 1;
    const size_t head_bytes = key.find(' ', key.find(' ') + 1) + 1;
    const size_t at =
        random() % 2 == 0 ? random() % (key.size() + 1) : std::min(key.size(), head_bytes - (random() % 3));
    const char odd = kOddBytes[random() % kOddBytes.size()];
    if (random() % 4 == 0) keys[key.substr(0, at)] = 1;
    if (random() % 4 == 0) keys[std::string(key).replace(at, random() % 2, 1, odd)] = 1;
    if (random() % 4 == 0) keys[key.substr(0, head_bytes) + last] = 1;
    last = key.substr(head_bytes);
    if (!has_long_keys || keys.size() > 8) continue;
    keys[key.insert(at, kMaxKeyBytes - key.size(), odd)] = 1;
    keys[key.substr(0, key.size() - 1)] = 2;
  }
  return keys;
}

void expect(const Entry& found, const Entry& wanted, uint32_t lcp) {
  invariant(found.key == wanted.key && found.count == wanted.count, "an entry comes back");
  invariant(found.lcp == lcp, "an LCP is exact");
}

void for_each_entry(BlockIterator keys, std::string_view blocks, const auto& visit) {
  for (; !blocks.empty(); blocks.remove_prefix(verify_block(blocks))) {
    invariant(size_of_block(blocks) <= key_file_layout::kMaxRecordBytes, "a block keeps its limit");
    keys.load(blocks, keys.entry().key);
    for (bool more = true; more; more = keys.next()) visit(keys);
  }
}

// As a merge does, without packing tails again.
std::string copy_blocks(const Model& model, std::string_view blocks) {
  std::string copy;
  BlockBuilder builder(model);
  for_each_entry(BlockIterator(model), blocks, [&](BlockIterator& keys) {
    if (builder.ends_before(keys.entry()) || builder.entries() == 7) builder.finish(copy);
    builder.add<Padded>(keys.entry(), keys.packed_tail());
  });
  builder.finish(copy);
  return copy;
}

void expect_file(const KeyFile& file, const std::vector<Entry>& entries, std::mt19937_64& random) {
  file.check();
  KeyFileCursor cursor(file);
  std::vector<Totals> before(1);
  for (const Entry& entry : entries) {
    invariant(cursor.next() && cursor.ordinal() == before.back().keys, "a scan counts its keys");
    expect(cursor.entry(), entry, entry.lcp);
    before.emplace_back(before.back()).add(entry.key, entry.count);
  }
  invariant(!cursor.next(), "a scan ends");
  const auto expect_at = [&](bool found, size_t first) {
    for (size_t at = first; at < first + 3; ++at, found = cursor.next()) {
      invariant(found == (at < entries.size()), "a seek finds what there is");
      if (!found) return;
      invariant(cursor.ordinal() == before[at].keys, "a seek knows its ordinal");
      invariant(random() % 4 > 0 || cursor.position() == before[at].bytes, "a seek knows its position");
      expect(cursor.entry(), entries[at], at == first ? 0 : entries[at].lcp);
    }
  };
  for (int round = 0; round < 6; ++round) {
    std::string key(entries[random() % entries.size()].key);
    if (round % 3 > 0) key.resize(random() % (key.size() + 2));
    if (round % 3 > 1) key += static_cast<char>(random());
    expect_at(cursor.seek_key(key),
              std::ranges::lower_bound(entries, key, {}, &Entry::key) - entries.begin());
    const size_t at = random() % entries.size();
    expect_at(cursor.seek_ordinal(before[at].keys + (random() % entries[at].count)), at);
  }
}

}  // namespace

Target round_trip(const Keys& sample) {
  const std::array models = {KeyModel::none(), train(sample, 2 << 10), train(sample),
                             train(sample, 64 << 10)};
  Target target{.run = [=](std::string_view input) {
    std::mt19937_64 random(checksum(input));
    const auto change_cpu = [&] {
      cpu_level = std::min(static_cast<CpuLevel>(random() % 4), best_cpu_level());
    };
    const Keys keys = keys_from(input, random);
    const std::vector<Entry> entries = list_entries(keys);
    Model model = models[random() % models.size()];
    if (random() % 50 == 0) {
      Keys learnt = stretch_of(sample, random(), random() % 300);
      learnt.insert(keys.begin(), keys.end());
      model = train(learnt, size_t{512} << (random() % 6));
    }
    const Codec codec = std::array{Codec::kNone, Codec::kFast, Codec::kQuick, Codec::kLight}[random() % 4];
    const std::string blocks = write_blocks(
        keys, BlockBuilder(model, random() % 2 == 0 ? BlockScale::kSmall : BlockScale::kLarge, codec));
    change_cpu();
    for (const std::string& each : {blocks, copy_blocks(model, blocks)}) {
      change_cpu();
      size_t at = 0;
      for_each_entry(BlockIterator(model), each, [&](const BlockIterator& found) {
        const Entry& wanted = entries.at(at++);
        expect(found.entry(), wanted, wanted.lcp);
      });
      invariant(at == entries.size(), "blocks hold all entries");
    }
    const KeyFile file = write_keys(keys, model, {.codec = codec, .tiny = random() % 2 == 0});
    change_cpu();
    expect_file(file, entries, random);
  }};
  for (size_t count = 1; count < 30; count += 3) {
    std::string& lines = target.seeds.emplace_back();
    for (const auto& [key, repeats] : stretch_of(sample, 97 * count, count)) lines += key + '\n';
  }
  return target;
}

}  // namespace prefixsort::fuzz
