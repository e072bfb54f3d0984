#include "delta/sieve.h"

#include <gtest/gtest.h>

#include "delta/dropped_keys.h"
#include "delta/range_update.h"
#include "delta/test_segment.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

const std::string kSecret(KeyedHash::kSecretBytes, 's');

// One origin that answers at once, as a node does.
class SiftedChannel : public SliceChannel {
 public:
  SiftedChannel(const SourceRuns& runs, const Bounds& bounds, SpillBudget& budget)
      : slice_(budget, {}, 300, false) {
    request_.set_step(pb::SliceRequest::ALL_KEYS);
    slice_.open(request_, runs, bounds, {},
                [&](PacketWriter& out) { send_dropped(*runs.back(), bounds, out); });
  }
  void start(size_t /*position*/, pb::SliceRequest request, Counter /*counter*/) override {
    request_ = request;
  }
  Answer next() override { return {0, slice_.answer(std::exchange(request_, {}))}; }

 private:
  OriginSlice slice_;
  pb::SliceRequest request_;
};

class SieveTest : public testing::Test {
 protected:
  Path write_keys(const KeyCounts& keys) {
    const Path path = folder_.new_path();
    write_segment(keys, path);
    return path;
  }

  SourceRuns runs_of(const std::vector<KeyCounts>& parts) {
    SourceRuns runs;
    for (const KeyCounts& keys : parts)
      runs.push_back(std::make_unique<KeyFile>(File::open(write_keys(keys))));
    return runs;
  }

  // Buckets of about `step` keys each, if there are no earlier ones.
  std::unique_ptr<KeptHashes> keep(const KeyCounts& all, const SourceRuns& runs, const KeptHashes* earlier,
                                   size_t step = 50) {
    pb::KeptHeader header;
    KeyList splitters;
    for (size_t at = 0; const auto& [key, count] : all) {
      if (++at % step == 0) splitters.add(key, 0);
    }
    header.set_secret(kSecret);
    header.set_splitters(earlier != nullptr ? earlier->header().splitters() : splitters.stored());
    *header.mutable_totals() = to_message(totals_of(all));
    header.set_job(++jobs_);
    if (earlier != nullptr && jobs_ % 3 != 0) {
      pb::KeptHeader later = earlier->header();
      later.MergeFrom(header);
      append_kept_hashes(*earlier, runs, later, kept_path_, [] {});
    } else {
      kept_path_ = folder_.new_path();
      write_kept_hashes(
          earlier, runs, header, File::create(kept_path_), [] {}, jobs_ % 2 == 0 ? 400 : 1 << 20);
    }
    return std::make_unique<KeptHashes>(kept_path_);
  }

  static std::string text_of(const KeyCounts& keys) {
    std::string text;
    for (const auto& [key, count] : keys) {
      for (uint64_t copy = 0; copy < count; ++copy) text += key + '\n';
    }
    return text;
  }

  Sieve joining_sieve(const KeptHashes& kept, const KeyCounts& keys) {
    const Path path = folder_.new_path();
    File::create(path).write_at(0, text_of(keys));
    LineReader input(open_files({path}));
    return {kept, [] {}, input, 5000, File::temporary(folder_.path())};
  }

  // Returns what passes.
  static KeyCounts sift(Sieve& sieve, const KeyCounts& keys) {
    std::string text = text_of(keys);
    text.reserve(text.size() + kPaddingBytes);
    KeyCounts passed;
    std::string_view rest(text.data(), sieve.sift(text));
    for (; !rest.empty(); rest.remove_prefix(rest.find('\n') + 1))
      ++passed[std::string(rest.substr(0, rest.find('\n')))];
    return passed;
  }

  SourceRuns finish(Sieve& sieve, const KeyCounts& passed) {
    SourceRuns runs = runs_of({passed});
    const Path path = folder_.new_path();
    sifted_ = sieve.finish(File::create(path));
    runs.push_back(std::make_unique<KeyFile>(File::open(path)));
    return runs;
  }

  // What a holder of `base` makes of the source, within the bounds.
  KeyCounts update(const KeyCounts& base, const SourceRuns& runs, const Bounds& bounds,
                   uint64_t room_hashes) {
    std::array paths{write_keys(base), folder_.new_path()};
    const auto open = [&](uint64_t id) {
      return Segment(file_name(1, pb::KIND_SEGMENT, id),
                     [&](const pb::FileName& name) { return File::open(paths.at(name.id())); });
    };
    const Segment parent = open(0);
    SpillBudget budget{.free_bytes = 2000, .folder = paths[0].parent_path()};
    const auto connect = [&](const auto&) { return std::make_unique<SiftedChannel>(runs, bounds, budget); };
    RangeUpdate update(parent, budget, {bounds, layout_, {}, 1, 0, connect, [] {}});
    update.fetch_changes(kSecret, room_hashes * DroppedKeysCursor::kBytesPerHash);
    pb::SegmentMetadata metadata;
    *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, 0);
    update.write(medium_of(File::create(paths[1])), nullptr, !bounds.to, metadata);
    const Segment result = open(1);
    KeyCounts keys;
    for (SegmentCursor cursor(result); cursor.next();)
      keys[std::string(cursor.entry().key)] = cursor.entry().count;
    EXPECT_EQ(to_totals(metadata.read()), totals_of(keys));
    EXPECT_EQ(metadata.prefix_sum(), prefix_sum(keys, naive_prefixes(keys)));
    return keys;
  }

  static KeyCounts some_keys(uint64_t seed, size_t count) {
    KeyCounts keys;
    for (const std::string& key : awkward_keys(seed, count)) ++keys[key];
    for (size_t at = 0; at < count; ++at)
      keys[fmt::format("key {} {}", at * 7919 % 1000, seed)] += 1 + (at % 9 / 8);
    return keys;
  }

  TestFolder folder_;
  pb::Layout layout_ = [] {
    pb::Layout layout;
    layout.set_part_bytes(uint64_t{1} << 50);
    return layout;
  }();
  Path kept_path_;
  uint64_t jobs_ = 0;
  pb::Sifted sifted_;
};

TEST_F(SieveTest, AnyChainOfNightsMatchesAMultiset) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    // Some keys are in both runs.
    const std::vector parts{some_keys(seed, 700), some_keys(seed, 200)};
    KeyCounts keys = keys_within(parts);
    auto kept = keep(keys, runs_of(parts), nullptr, seed % 3 == 0 ? 10'000 : 50);
    for (uint64_t night = 0; night < 6; ++night) {
      const KeyCounts added = some_keys(seed + (random() % 2 * (night + 100)), 15);
      KeyCounts tonight = keys_within({keys, added});
      uint64_t dropped_keys = 0;
      for (const auto& [key, count] : keys) {
        if (random() % 10 == 0) tonight[key] /= 2;
        dropped_keys += count - std::min(count, tonight[key]);
      }
      std::erase_if(tonight, [](const auto& key) { return key.second == 0; });
      Sieve sieve = random() % 2 == 0 ? Sieve(*kept, [] {}) : joining_sieve(*kept, tonight);
      const KeyCounts passed = sift(sieve, tonight);
      const SourceRuns runs = finish(sieve, passed);
      ASSERT_EQ(sifted_.dropped().keys(), dropped_keys);
      ASSERT_EQ(totals_of(passed) += sieve.known(), totals_of(tonight));

      const uint64_t room_hashes = random() % 2 == 0 ? 20 : 1000;
      ASSERT_TRUE(update(keys, runs, {}, room_hashes) == tonight);
      // A part of a bucket gets the hashes of keys beside it too.
      const Bounds part{std::next(keys.begin(), 30)->first, std::next(keys.rbegin(), 70)->first};
      ASSERT_TRUE(update(keys, runs, part, room_hashes) == keys_within({tonight}, part));
      kept = keep(keys = tonight, runs, kept.get());
    }
  }
}

TEST_F(SieveTest, ASecondReadingThatDiffersGivesTheFirstsKeysOrFails) {
  const KeyCounts base{{"b", 1}, {"d", 1}, {"h", 1}};
  const KeyCounts first{{"b", 1}, {"d", 1}, {"f", 1}};
  const auto kept = keep(base, runs_of({base}), nullptr);
  const auto night = [&](const KeyCounts& second) {
    Sieve sieve = joining_sieve(*kept, first);
    return update(base, finish(sieve, sift(sieve, second)), {}, 100);
  };
  EXPECT_EQ(night({{"a", 1}, {"d", 1}, {"f", 1}, {"g", 1}}), first);
  EXPECT_THROW(night({{"b", 1}, {"d", 1}, {"g", 1}}), Error);
  EXPECT_THROW(night({{"b", 2}, {"d", 1}, {"f", 1}}), Error);
  EXPECT_THROW(night({{"b", 1}, {"d", 1}}), Error);
  EXPECT_THROW(night(base), Error);
}

// Only the new lines are taken from the second reading, so a change to any other must do no harm.
TEST_F(SieveTest, NoLineThatChangesBetweenTwoReadingsGetsIn) {
  const KeyCounts base = some_keys(1, 100);
  const auto kept = keep(base, runs_of({base}), nullptr);
  KeyCounts with_more = base;
  with_more.merge(some_keys(2, 10));
  for (const KeyCounts& first : {base, with_more}) {
    for (const auto& [key, count] : first) {
      KeyCounts second = first;
      second.erase(key);
      second[key + '\0'] += count;
      Sieve sieve = joining_sieve(*kept, first);
      const auto night = [&] { return update(base, finish(sieve, sift(sieve, second)), {}, 100); };
      if (base.contains(key)) {
        EXPECT_TRUE(night() == first);
      } else {
        EXPECT_THROW(night(), Error);
      }
    }
  }
}

TEST_F(SieveTest, ItIsNotUsedWhereKeysHaveMoved) {
  const auto numbered = [](size_t first, size_t step) {
    KeyCounts keys;
    for (size_t at = 0; at < 5000; ++at) keys[fmt::format("key {:05}", first + (at * step))] = 1;
    return keys;
  };
  const KeyCounts keys = numbered(0, 1);
  const auto kept = keep(keys, runs_of({keys}), nullptr);
  const auto would_find = [&](const KeyCounts& tonight) {
    const Path path = folder_.new_path();
    write_file(path, text_of(tonight));
    return Sieve::would_find_keys(*kept,
                                  [&](auto...) { return std::make_unique<LineReader>(open_files({path})); });
  };
  EXPECT_TRUE(would_find(numbered(200, 1)));
  EXPECT_FALSE(would_find(numbered(0, 2)));
  KeyCounts hot = numbered(4990, 1);
  for (size_t at = 0; at < 10; ++at) hot[fmt::format("key {:05}", at)] = 9000;
  EXPECT_FALSE(would_find(hot));
}

TEST_F(SieveTest, OneStretchOfOldOrNewKeysDoesNotDecide) {
  KeyCounts keys;
  KeyCounts others;
  for (size_t at = 0; at < 2000; ++at) {
    keys[fmt::format("{:<17000}", at)] = 1;
    others[fmt::format("new {}", at)] = 1;
  }
  const auto kept = keep(keys, runs_of({keys}), nullptr);
  const std::array paths{folder_.new_path(), folder_.new_path()};
  write_file(paths[0], text_of(keys));
  write_file(paths[1], text_of(others));
  for (const bool first_is_new : {false, true}) {
    const auto open = [&](uint32_t share, uint32_t /*shares*/) {
      return std::make_unique<LineReader>(open_files({paths.at((share == 0) == first_is_new ? 1 : 0)}));
    };
    EXPECT_EQ(Sieve::would_find_keys(*kept, open), first_is_new);
  }
}

TEST_F(SieveTest, AKeyMayRepeatMoreOftenThanTheTableCounts) {
  const KeyCounts keys = keys_within({some_keys(1, 2000), {{"a", HashCounts::kMostCount + 5}}});
  const auto kept = keep(keys, runs_of({keys}), nullptr);
  KeyCounts tonight = keys;
  tonight["a"] = 30;
  Sieve sieve(*kept, [] {});
  EXPECT_TRUE(update(keys, finish(sieve, sift(sieve, tonight)), {}, 100) == tonight);
}

TEST_F(SieveTest, NoDamageGivesWrongKeys) {
  const KeyCounts keys = some_keys(1, 100);
  const KeyCounts first = keys_within({keys, {{"gone", 1}}});
  const auto lower = keep(first, runs_of({first}), nullptr);
  Sieve second(*lower, [] {});
  keep(keys, finish(second, sift(second, keys)), lower.get());
  const std::string whole = read_file(kept_path_);
  for (size_t at = 0; at < whole.size(); at += 37) {
    std::string damaged = whole;
    damaged[at] ^= 1;
    File::create(kept_path_).write_at(0, damaged);
    const auto use = [&] {
      const KeptHashes kept(kept_path_);
      kept.sample();
      Sieve sieve(kept, [] {});
      finish(sieve, sift(sieve, keys));
    };
    EXPECT_THROW(use(), Error) << at;
  }
}

// What the table cannot tell apart, the sums can.
TEST_F(SieveTest, AFalseMatchIsNoticed) {
  const KeyCounts keys = some_keys(1, 100);
  keep(keys, runs_of({keys}), nullptr, 10'000);
  const KeyFile right(File::open(kept_path_));
  const Path path = folder_.new_path();
  KeyFileWriter forged(File::create(path), {});
  std::string record = right.record(Section::kOrder, 0);
  ByteReader fields(record);
  fields.varint();
  fields.varint();
  record[record.size() - fields.rest().size() + sizeof(Hash128) - 1] ^= 1;
  forged.add_record(Section::kOrder, record);
  forged.add_record(Section::kParts, right.record(Section::kParts, 0));
  auto header = parse<pb::KeptHeader>(right.record(Section::kMetadata, 0));
  header.set_sum(to_bytes(to_hash(header.sum()) ^ (Hash128{1} << 120)));
  forged.add_record(Section::kMetadata, header.SerializeAsString());
  forged.finish();

  const KeptHashes kept(path);
  Sieve sieve(kept, [] {});
  EXPECT_TRUE(sift(sieve, keys).empty());
  EXPECT_THROW(finish(sieve, {}), Error);
}

}  // namespace
}  // namespace prefixsort
