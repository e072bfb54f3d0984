#include <gtest/gtest.h>

#include "delta/base_matcher.h"
#include "delta/merge_deltas.h"
#include "delta/range_update.h"
#include "delta/segment_seeker.h"
#include "delta/test_segment.h"
#include "exchange/key_hasher.h"

namespace prefixsort {
namespace {

const std::string kSecret(KeyedHash::kSecretBytes, 's');

KeyCounts keys_of(const Segment& segment, const Bounds& bounds = {}) {
  KeyCounts keys;
  std::string last;
  for (SegmentCursor cursor(segment, bounds); cursor.next(); last = cursor.entry().key) {
    EXPECT_TRUE(keys.empty() || (last < cursor.entry().key &&
                                 cursor.entry().lcp == naive_lcp(last, std::string(cursor.entry().key))));
    keys[std::string(cursor.entry().key)] = cursor.entry().count;
  }
  return keys;
}

// One range, night after night. Each night's segment is named by its number.
class Nights {
 public:
  struct Night {
    Origins origins;
    bool extends = false;
    bool unique = false;
    Bounds bounds;
    bool same_shape = false;
    uint64_t window_keys = 1 << 20;
    std::function<void(const TestChannel::Call&, pb::SliceReply&)> change_reply;
    const Removals* removals = nullptr;
    uint64_t part_bytes = uint64_t{1} << 50;
    uint64_t keys_per_seek = 0;
  };

  explicit Nights(const KeyCounts& keys, std::shared_ptr<const KeyModel> model = KeyModel::none(),
                  const Bounds& bounds = {}) {
    write_segment(keys, files_.emplace_back(folder_.new_path()), std::move(model), bounds);
  }

  const Path& path(size_t night) const { return files_.at(night); }
  void roll_back() { files_.pop_back(); }

  Segment current() const {
    return {file_name(1, pb::KIND_SEGMENT, files_.size() - 1),
            [&](const pb::FileName& name) { return File::open(files_.at(name.id())); }};
  }

  // Returns the bytes on the wire.
  uint64_t run(const Night& night, uint64_t seed = 1) {
    TestExchange exchange(night.origins, seed);
    exchange.budget.merge_bytes = seed % 2 == 0 ? 4000 : UINT64_MAX;
    exchange.layout.set_unique(night.unique);
    exchange.layout.set_part_bytes(night.part_bytes);
    exchange.options.bounds = night.bounds;
    exchange.options.secret = kSecret;
    uint64_t bytes = 0;
    const auto connect = [&](const pb::SliceRequest& opening) {
      exchange.options.opening = opening;
      auto channel = std::make_unique<TestChannel>(exchange.sources, exchange.budget, exchange.options);
      channel->change_reply = [&](const TestChannel::Call& call, pb::SliceReply& reply) {
        if (night.change_reply) night.change_reply(call, reply);
        bytes += call.request.asks().size() + reply.packet().size();
      };
      return channel;
    };
    const Segment base = current();
    RangeUpdate update(base, exchange.budget,
                       {night.bounds, exchange.layout, exchange.options.packing, night.origins.size(), seed,
                        connect, [] {}, true, night.keys_per_seek});
    if (night.extends) {
      update.fetch_additions();
    } else {
      update.compare(kSecret, night.window_keys * BaseMatcher::kBytesPerKey);
    }
    pb::SegmentMetadata metadata;
    *metadata.mutable_parent() = file_name(1, pb::KIND_SEGMENT, files_.size() - 1);
    const Path path = folder_.new_path();
    update.write(medium_of(File::create(path)), night.removals, night.same_shape, metadata);
    files_.push_back(path);
    return bytes;
  }

  // As when a holder has sorted the range by heads.
  void store_as_delta(const KeyCounts& keys, const Bounds& bounds, bool same_shape) {
    pb::Update update;
    *update.mutable_base() = file_name(1, pb::KIND_SEGMENT, files_.size() - 1);
    update.set_same_shape(same_shape);
    const Path path = folder_.new_path();
    write_as_delta(Nights(keys).current(), bounds, current(), update, medium_of(File::create(path)), [] {});
    files_.push_back(path);
  }

  void flatten_current() {
    const Path path = folder_.new_path();
    flatten(current(), KeyModel::none(), medium_of(File::create(path)), [] {});
    files_.back() = path;
  }

  // Merges so many deltas at the top, or all that there are.
  void merge_current(size_t most) {
    const Segment segment = current();
    if (segment.parent() == nullptr || !has_full_edits(segment.top())) return;
    merge_deltas(segment.top(), *segment.parent(), most,
                 medium_of(File::create(files_.back() = folder_.new_path())));
    check_merged(current().top(), segment.top(), *segment.parent());
  }

  // Stores the top delta as release 0.7.0 would have.
  void age_current() {
    const Segment segment = current();
    KeyFileWriter old(File::create(files_.back() = folder_.new_path()), {.block_bytes = 100});
    for (KeyFileCursor keys(segment.top()); keys.next();) old.add(keys.entry());
    if (segment.removes_keys())
      old.add_record(Section::kOrder, SpanReader(segment.top(), 0).take_record(0, UINT64_MAX));
    finish_segment(old, segment.metadata());
  }

 private:
  TestFolder folder_;
  std::vector<Path> files_;
};

Origins deal(const KeyCounts& keys, std::mt19937_64& random) {
  Origins origins(1 + (random() % 5));
  for (const auto& [key, count] : keys) {
    origins[random() % origins.size()][key] += count - (count / 2);
    if (count > 1) origins[random() % origins.size()][key] += count / 2;
  }
  return origins;
}

void expect_every_way_to_read(const Segment& segment, const KeyCounts& keys, std::mt19937_64& random) {
  ASSERT_TRUE(keys_of(segment) == keys);
  EXPECT_EQ(segment.keys(), totals_of(keys).keys);
  std::optional<SegmentSeeker> seeker;
  if (segment.has_positions()) seeker.emplace(segment);
  uint64_t ordinal = 0;
  uint64_t bytes = 0;
  for (const auto& [key, count] : keys) {
    if (random() % 64 == 0) {
      EXPECT_EQ(SegmentCursor(segment, {key}).ordinal(), ordinal);
      EXPECT_LE(SegmentCursor(segment, {segment.key_near(ordinal)}).ordinal(), ordinal);
      if (segment.has_full_edits()) EXPECT_EQ(segment.key_near(ordinal + count - 1), key);
      const Bounds bounds{key.substr(0, key.size() / 2), key};
      EXPECT_TRUE(keys_of(segment, bounds) == keys_within({keys}, bounds));
    }
    if (seeker && random() % 8 == 0) {
      const uint64_t repeat = random() % count;
      ASSERT_EQ(seeker->key_at(ordinal + repeat), key);
      ASSERT_EQ(seeker->ordinals_of(key).begin, ordinal);
      ASSERT_EQ(seeker->ordinals_of(key).end, ordinal + count);
      ASSERT_EQ(seeker->position_of(ordinal + repeat), bytes + (repeat * (key.size() + 1)));
    }
    ordinal += count;
    bytes += count * (key.size() + 1);
  }
}

TEST(RangeUpdate, AnyChainOfNightsMatchesAMultiset) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    KeyCounts keys = keys_within(awkward_origins(seed));
    Nights nights(keys, seed % 3 == 0 ? nullptr : KeyModel::none());
    Bounds bounds;
    for (int number = 0; number < 6; ++number) {
      Nights::Night night{.extends = random() % 3 == 0, .unique = random() % 5 == 0};
      KeyCounts input = keys_within(awkward_origins(seed + (random() % 3)));
      std::erase_if(input, [&](const auto&) { return random() % 8 != 0; });
      for (const auto& [key, count] : night.extends ? KeyCounts() : keys) {
        if (const uint64_t stay = random() % 8 == 0 ? count / 2 : count; stay > 0) input[key] += stay;
      }
      // A range that is split keeps a part of its parent.
      night.same_shape = keys.size() <= 4 || random() % 6 != 0;
      if (!night.same_shape) bounds = {std::next(keys.begin())->first, keys.rbegin()->first};
      night.bounds = bounds;
      night.origins = deal(input, random);
      night.window_keys = random() % 2 == 0 ? 50 : 1 << 20;
      nights.run(night, random());

      const KeyCounts read = keys_within({input, night.extends ? keys : KeyCounts()}, bounds);
      keys = read;
      for (auto& [key, count] : keys) count = night.unique ? 1 : count;
      if (seed % 4 == 1 && number % 3 == 0) nights.age_current();
      if (seed % 2 == 1 && number % 3 == 2) nights.merge_current(3);
      if (random() % 4 == 0) nights.flatten_current();
      const Segment segment = nights.current();
      expect_every_way_to_read(segment, keys, random);
      EXPECT_EQ(to_totals(segment.metadata().read()), totals_of(read));
      EXPECT_EQ(to_totals(segment.metadata().kept()), totals_of(keys));
      EXPECT_EQ(segment.metadata().prefix_sum(), prefix_sum(read, naive_prefixes(read)));
    }
  }
}

TEST(RangeUpdate, AMergedDeltaWithTheRightCountsButOtherKeysIsRefused) {
  const KeyCounts base{{"b", 1}, {"d", 1}, {"f", 1}};
  const auto after = [&](Nights& nights, const KeyCounts& last) {
    nights.run({.origins = {{{"a", 1}}}, .extends = true});
    nights.run({.origins = {last}});
    return nights.current();
  };
  Nights right(base);
  const Segment segment = after(right, {{"a", 1}, {"b", 1}, {"c", 1}, {"f", 1}});
  // Another key is added, and another is removed.
  for (const KeyCounts& keys :
       Origins{{{"a", 1}, {"b", 1}, {"e", 1}, {"f", 1}}, {{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}}}) {
    Nights wrong(base);
    after(wrong, keys);
    wrong.merge_current(2);
    EXPECT_THROW(check_merged(wrong.current().top(), segment.top(), *segment.parent()), Error);
  }
}

KeyCounts some_of(const std::vector<std::string>& keys, size_t most, std::mt19937_64& random) {
  KeyCounts some;
  for (size_t left = random() % (most + 1); left > 0; --left)
    some[keys[random() % keys.size()]] += 1 + (random() % 5 / 4);
  return some;
}

TEST(RangeUpdate, SeekingWritesTheVeryFileThatScanningDoes) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto pool = awkward_keys(seed, 4 << (seed % 10));
    KeyCounts keys = some_of(pool, pool.size(), random);
    if (seed % 4 == 0) keys[pool[0]] = 300;
    const Bounds bounds{"", std::string(2000, '\xff')};
    Nights nights(keys, KeyModel::none(), bounds);
    for (int number = 0; number < (seed == 5 ? 200 : 8); ++number) {
      const KeyCounts listed = some_of(pool, 8, random);
      const KeyCounts prefixes = some_of(pool, random() % 2, random);
      TestExchange lists({listed, prefixes}, seed);
      Removals removals{.keys = std::move(lists.sources[0]), .hashes_matches = true};
      if (number % 2 == 0) removals.prefixes = std::move(lists.sources[1]);
      for (const auto& [prefix, count] : number % 2 == 0 ? KeyCounts() : prefixes)
        removals.taken_down.prefixes.add(prefix, 1);
      const KeyCounts input = some_of(pool, random() % 4 == 0 ? pool.size() / 4 : 6, random);
      Nights::Night night{.origins = {input},
                          .extends = true,
                          .unique = seed % 3 == 0 || random() % 8 == 0,
                          .bounds = bounds,
                          .same_shape = true,
                          .removals = input.empty() || random() % 2 == 0 ? &removals : nullptr,
                          .part_bytes = uint64_t{1} << (random() % 18),
                          .keys_per_seek = UINT64_MAX};
      nights.run(night);
      const std::string scanned = read_file(nights.path(number + 1));
      nights.roll_back();
      night.keys_per_seek = 0;
      nights.run(night, random());
      ASSERT_TRUE(read_file(nights.path(number + 1)) == scanned) << number;

      keys = keys_within({keys, input});
      std::erase_if(keys, [&](const auto& each) {
        return night.removals != nullptr &&
               (listed.contains(each.first) ||
                (!prefixes.empty() && each.first.starts_with(prefixes.begin()->first)));
      });
      EXPECT_EQ(nights.current().metadata().prefix_sum(), prefix_sum(keys, naive_prefixes(keys)));
      for (auto& [key, count] : keys) count = night.unique ? 1 : count;
      if (random() % 3 == 0) nights.merge_current(2 + (random() % 6));
      expect_every_way_to_read(nights.current(), keys, random);
      ASSERT_EQ(to_totals(nights.current().metadata().kept()), totals_of(keys));
    }
  }
}

KeyCounts numbers(int count) {
  KeyCounts keys;
  for (int number = 0; number < count; ++number) keys[std::to_string(number)] = 1;
  return keys;
}

TEST(RangeUpdate, DeltasOfManyRecordsMerge) {
  std::mt19937_64 random(1);
  KeyCounts keys = numbers(10'000);
  Nights nights(keys);
  for (int number = 0; number < 3; ++number) {
    std::erase_if(keys = numbers(11'000), [&](const auto&) { return random() % 6 == 0; });
    nights.store_as_delta(keys, {}, true);
  }
  expect_every_way_to_read(nights.current(), keys, random);
  nights.merge_current(3);
  EXPECT_GT(nights.current().top().records(Section::kOrder), 3);
  EXPECT_EQ(nights.current().parent()->parent(), nullptr);
  expect_every_way_to_read(nights.current(), keys, random);
}

TEST(SegmentSeeker, PlacesEveryKeyWhetherItIsHeldOrNot) {
  std::mt19937_64 random(1);
  const KeyCounts all = numbers(6'000);
  KeyCounts keys = numbers(3'000);
  Nights nights(keys);
  for (int number = 0; number < 3; ++number) {
    if (number == 1) std::erase_if(keys, [&](const auto&) { return random() % 6 == 0; });
    for (const auto& [key, count] : all)
      if (random() % 4 == 0) keys[key] += count;
    nights.store_as_delta(keys, {}, true);
    const Segment segment = nights.current();
    EXPECT_GT(segment.top().records(Section::kOrder), 1);
    SegmentSeeker seeker(segment);
    uint64_t ordinal = 0;
    for (const auto& [key, count] : all) {
      const Ordinals place = seeker.ordinals_of(key);
      ASSERT_EQ(place.begin, ordinal) << key;
      ordinal += keys.contains(key) ? keys.at(key) : 0;
      ASSERT_EQ(place.end, ordinal) << key;
      if (random() % 16 == 0) seeker.ordinals_of(std::to_string(random() % all.size()));
    }
  }
}

TEST(SegmentCursor, KeepsItsDeltasAfterASeekHasFailed) {
  Nights nights(numbers(5000));
  nights.store_as_delta({{"5", 1}, {"6", 1}}, {}, true);
  nights.store_as_delta({{"4", 1}, {"5", 1}}, {}, true);
  const Segment segment = nights.current();
  SegmentCursor cursor(segment);
  const std::string sound = read_file(nights.path(0));
  const File base = File::open_for_writing(nights.path(0));
  base.write_at(0, std::string(sound.size(), 'x'));
  EXPECT_THROW(cursor.seek_ordinal(1), Error);
  base.write_at(0, sound);
  ASSERT_TRUE(cursor.seek_ordinal(0));
  EXPECT_EQ(cursor.entry().key, "4");
}

TEST(RangeUpdate, ARemovedPrefixTakesAFewBytesAndIsNotReadAgain) {
  KeyCounts keys = numbers(20'000);
  Nights nights(keys);
  Removals removals;
  removals.taken_down.prefixes.add("1", 1);
  nights.run(
      {.origins = {{}}, .extends = true, .same_shape = true, .removals = &removals, .keys_per_seek = 32});
  EXPECT_LT(nights.current().top().record(Section::kOrder, 0).size(), 20);

  const File base = File::open_for_writing(nights.path(0));
  base.write_at(base.size() / 4, "damage among the removed keys");
  nights.run({.origins = {{{"55a", 1}}},
              .extends = true,
              .same_shape = true,
              .removals = &removals,
              .keys_per_seek = 32});
  keys.erase(keys.find("1"), keys.find("2"));
  keys["55a"] = 1;
  EXPECT_TRUE(keys_of(nights.current()) == keys);
}

TEST(RangeUpdate, AWholeSegmentIsStoredAsItsDifference) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    KeyCounts before = keys_within(awkward_origins(seed));
    Nights nights(before);
    nights.store_as_delta(before, {}, true);
    EXPECT_TRUE(nights.current().metadata().change().none());

    const Bounds bounds{seed % 2 == 0 || before.size() < 2 ? "" : std::next(before.begin())->first};
    KeyCounts keys = keys_within({before, keys_within(awkward_origins(seed + (seed % 3)))}, bounds);
    std::erase_if(keys, [&](const auto&) { return random() % 4 == 0; });
    uint64_t added_keys = 0;
    for (auto& [key, count] : keys) {
      count = random() % 2 == 0 ? 1 : count;
      added_keys += count - std::min(count, before[key]);
    }
    nights.store_as_delta(keys, bounds, bounds.from.empty());
    const Segment segment = nights.current();
    expect_every_way_to_read(segment, keys, random);
    EXPECT_EQ(segment.metadata().change().added_keys(), added_keys);
    EXPECT_EQ(segment.top().records(Section::kParts), keys.empty() ? 0 : 1);
  }
}

TEST(FingerprintTable, KeysThatOverflowABucketAreFound) {
  constexpr uint32_t kKeys = 40;
  constexpr uint64_t kModulus = kKeys << kSpareFingerprintBits;
  FingerprintTable table(kModulus);
  for (uint32_t index = 0; index < kKeys; ++index) table.add(kModulus - 1 - index, index);
  for (uint32_t index = 0; index < kKeys; ++index) {
    EXPECT_EQ(table.find(kModulus - 1 - index).keys, 1);
    EXPECT_EQ(table.find(kModulus - 1 - index).index, index);
  }
  EXPECT_EQ(table.find(kModulus - 1 - kKeys).keys, 0);
  table.add(kModulus - 1, kKeys);
  EXPECT_EQ(table.find(kModulus - 1).keys, 2);
}

TEST(RangeUpdate, AKeyThatStaysCostsUnderTwoBytes) {
  std::mt19937_64 random(1);
  KeyCounts keys;
  while (keys.size() < 40'000) keys[random_text(random, 100)] = 1;
  Nights nights(keys);
  EXPECT_LT(nights.run({.origins = deal(keys, random)}), 2 * keys.size());
  EXPECT_EQ(nights.current().metadata().change().added_keys(), 0);
}

TEST(RangeUpdate, NearlyEverySliceNeedsOneRoundOfAsks) {
  constexpr size_t kOrigins = 100;
  std::mt19937_64 random(2);
  KeyCounts keys;
  Origins origins(kOrigins);
  for (size_t count = 0; count < 2000 * kOrigins; ++count) {
    const std::string key = std::to_string(random());
    if (count % 50 != 0) keys[key] = 1;
    if (count % 100 != 1) origins[random() % kOrigins][key] = 1;
  }
  Nights nights(keys);
  size_t rounds = 0;
  const auto count = [&](const TestChannel::Call& call, pb::SliceReply&) {
    rounds += call.request.step() == pb::SliceRequest::MORE ? 1 : 0;
  };
  nights.run({.origins = origins, .change_reply = count});
  EXPECT_TRUE(keys_of(nights.current()) == keys_within(origins));
  EXPECT_LT(rounds, kOrigins * 5 / 4);
}

// Only one who knows the secret can do this.
std::string find_collision(std::string_view key, bool same_word) {
  constexpr uint64_t kModulus = 2 << kSpareFingerprintBits;
  constexpr uint64_t kBatch = 1 << 12;
  KeyHasher hasher(kSecret);
  hasher.add(key);
  const Hash128 wanted = hasher.take().front();
  for (uint64_t first = 0;; first += kBatch) {
    for (uint64_t at = 0; at < kBatch; ++at) hasher.add(std::to_string(first + at));
    const std::span<const Hash128> hashes = hasher.take();
    for (uint64_t at = 0; at < kBatch; ++at) {
      if (fingerprint_of(hashes[at], kModulus) == fingerprint_of(wanted, kModulus) &&
          (word_of(hashes[at]) == word_of(wanted)) == same_word)
        return std::to_string(first + at);
    }
  }
}

TEST(RangeUpdate, AForcedCollisionCostsRoundsButNoKey) {
  for (const bool same_word : {false, true}) {
    const std::string twin = find_collision("old", same_word);
    for (const Origins& origins :
         {Origins{{{twin, 1}}}, Origins{{{twin, 1}, {"old", 1}}}, Origins{{{twin, 2}}, {{"old", 1}}}}) {
      for (const KeyCounts& base :
           {KeyCounts{{"old", 1}}, KeyCounts{{"old", 3}}, KeyCounts{{"old", 1}, {twin, 1}}}) {
        Nights nights(base);
        nights.run({.origins = origins});
        EXPECT_TRUE(keys_of(nights.current()) == keys_within(origins));
      }
    }
  }
}

TEST(RangeUpdate, TheLocatorFindsAWrongMatchAndIsOnlyAHint) {
  for (const bool same_word : {false, true}) {
    const Origins origins = {{{find_collision("old", same_word), 1}}};
    for (const bool is_spoiled : {false, true}) {
      size_t rounds = 0;
      const auto watch = [&](const TestChannel::Call& call, pb::SliceReply& reply) {
        rounds += call.request.step() == pb::SliceRequest::MORE ? 1 : 0;
        if (is_spoiled && call.request.step() == pb::SliceRequest::FINGERPRINTS)
          reply.mutable_packet()->at(sizeof(Hash128)) ^= 1;
      };
      Nights nights({{"old", 1}});
      nights.run({.origins = origins, .change_reply = watch});
      EXPECT_TRUE(keys_of(nights.current()) == keys_within(origins));
      EXPECT_EQ(rounds, is_spoiled ? 2 : 1);
    }
  }
}

TEST(RangeUpdate, AWrongDigestFailsTheAttempt) {
  const KeyCounts keys = {{"a", 1}, {"b", 2}};
  Nights nights(keys);
  const auto spoil = [](const TestChannel::Call& call, pb::SliceReply& reply) {
    if (call.request.step() == pb::SliceRequest::FINGERPRINTS) reply.mutable_packet()->at(3) ^= 1;
  };
  EXPECT_THROW(nights.run({.origins = {keys}, .change_reply = spoil}), Error);
}

}  // namespace

}  // namespace prefixsort
