#include "sorter/sample_sorter.h"

#include <set>

#include "base/cpu.h"
#include "base/test_folder.h"
#include "format/fixed_record.h"
#include "sorter/splitter_tree.h"
#include "strings/test_keys.h"

namespace prefixsort {
namespace {

TEST(SplitterTree, AgreesWithABinarySearch) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    cpu_level = std::min(static_cast<CpuLevel>(seed % 3), best_cpu_level());
    std::vector<std::string> keys = awkward_keys(seed, 200);
    for (const size_t bytes : {63, 64, 65})
      keys.insert(keys.begin() + (seed % 50), std::string(bytes, '\xff'));
    const std::set<std::string> chosen(keys.begin(), keys.begin() + static_cast<ptrdiff_t>(seed % 70));
    const SplitterTree tree({chosen.begin(), chosen.end()});
    for (const std::string& key : keys) {
      const std::string text = key + std::string(kTextPaddingBytes, 'x');
      const KeyRef place{0, static_cast<uint32_t>(key.size()), 0};
      uint32_t bucket = 0;
      tree.classify(text.data(), {&place, 1}, &bucket);
      ASSERT_EQ(bucket, std::distance(chosen.begin(), chosen.upper_bound(key))) << seed;
    }
  }
  cpu_level = best_cpu_level();
}

TEST(SpillFile, PiecesAreFullAsStored) {
  constexpr size_t kPieceBytes = 100'000;
  std::string text;
  for (uint64_t line = 0; line < 20'000; ++line) text += fmt::format("{:_<80}\n", checksum({}, line));
  const TestFolder folder;
  SpillCode code(text, 1 << 30);
  for (const bool packs : {false, true}) {
    PagePool pool(kHugePageBytes);
    HeldLines held{.bytes = text.size()};
    for (size_t at = 0; at < text.size(); at += PagePool::kPageBytes) held.pages.push_back(&text[at]);
    const auto file =
        std::make_shared<SpillFile>(SpillFile::Options{folder.path(), &code, packs, false, kPieceBytes});
    SpilledLines spilled;
    file->add(std::move(held), pool, spilled);
    file->finish();

    ByteBuffer room;
    ByteReader first(file->read(spilled.first, room));
    EXPECT_GE(take_record<SpilledLines::Link>(first).bytes, kPieceBytes);
    std::string read(text.size(), '\0');
    StoredLineReader({.spilled = {spilled}}, nullptr).read(read.data(), read.size());
    EXPECT_TRUE(read == text);
  }
}

TEST(SpillFile, MixesPlainAndPackedPieces) {
  std::vector<std::string> texts(3);
  for (uint64_t line = 0; line < 30'000; ++line)
    texts[line % 3] +=
        fmt::format("https://example.org/news/{}/page-{}.html\n", line % 97, checksum({}, line) % 1000);
  const TestFolder folder;
  SpillCode code(texts[0], 1 << 30);
  PagePool pool(kHugePageBytes);
  const auto file =
      std::make_shared<SpillFile>(SpillFile::Options{folder.path(), &code, false, false, 1 << 20});
  SpilledLines spilled;
  for (std::string& text : texts) {
    HeldLines held{.bytes = text.size()};
    for (size_t at = 0; at < text.size(); at += PagePool::kPageBytes) held.pages.push_back(&text[at]);
    const bool packs = &text == &texts[1];
    file->add(std::move(held), pool, spilled, packs);
    EXPECT_EQ(spilled.first.bytes < text.size() / 8, packs);
  }
  file->finish();

  std::string read(2 << 20, '\0');
  read.resize(StoredLineReader({.spilled = {spilled}}, nullptr).read(read.data(), read.size()));
  EXPECT_TRUE(read == texts[2] + texts[1] + texts[0]);
}

TEST(SortedInput, IsToldFromJoinedSortedFiles) {
  constexpr uint64_t kLines = 100'000;
  TestFolder folder;
  for (const uint64_t run_lines : {kLines / 3, kLines}) {
    std::string text;
    for (uint64_t line = 0; line < kLines; ++line) text += fmt::format("{:079}\n", line % run_lines);
    const Path path = folder.new_path();
    File::create(path).write_at(0, text);
    LineReader input(open_files({path}));
    EXPECT_TRUE(are_in_order(input.peek()));
    EXPECT_EQ(goes_on_in_order(input, text.size() / 2), run_lines == kLines);

    std::string read(text.size() + kMaxKeyBytes + 1, '\0');
    size_t size = 0;
    while (const size_t got = input.read(&read[size], kMaxKeyBytes + 1)) size += got;
    EXPECT_TRUE(read.substr(0, size) == text);
  }
}

class SampleSorterTest : public testing::Test {
 protected:
  SampleSorter read(const std::vector<std::string>& keys) {
    std::string text;
    for (const std::string& key : keys) text.append(key) += '\n';
    const Path path = folder_.new_path();
    File::create(path).write_at(0, text);
    options_.expected_bytes = has_hint_ ? text.size() : 0;
    LineReader input(open_files({path}));
    return {input, options_};
  }

  // Also holds all that is known before the sort to the truth.
  void expect_sorts(const std::vector<std::string>& keys) {
    const KeyCounts expected = count_keys(keys);
    const std::vector<Entry> entries = entries_of(expected);
    Totals totals;
    uint64_t credit = 0;
    for (size_t at = 0; const Entry& entry : entries) {
      const size_t next_lcp = ++at < entries.size() ? entries[at].lcp : 0;
      totals.add(entry.key, entry.count);
      credit += prefix_credit_of(
          entry, distinguishing_prefix(entry.key.size(), entry.count, std::max<size_t>(entry.lcp, next_lcp)));
    }
    SampleSorter sorter = read(keys);
    EXPECT_EQ(sorter.totals(), totals);
    EXPECT_LE(credit_ = sorter.prefix_credit(), credit);
    EXPECT_LE(sorter.prefix_credit(UINT64_MAX), credit);
    if (!keys.empty()) {
      EXPECT_EQ(sorter.first_and_last_key(50),
                std::pair(expected.begin()->first.substr(0, 50), expected.rbegin()->first.substr(0, 50)));
    }
    std::optional<std::string> last;
    sorter.preview(10'000, [&](const Entry& entry) {
      EXPECT_TRUE(last < entry.key && entry.lcp == naive_lcp(last.value_or(""), entry.key));
      EXPECT_TRUE(expected.contains(last.emplace(entry.key)));
    });

    std::vector<uint64_t> ordinals = {0};
    for (const Entry& entry : entries) ordinals.push_back(ordinals.back() + entry.count);
    std::atomic<size_t> found = 0;
    sorter.sort([&](SortedBucket& bucket) {
      size_t at = std::ranges::lower_bound(ordinals, bucket.first_ordinal) - ordinals.begin();
      ASSERT_EQ(ordinals.at(at), bucket.first_ordinal);
      EXPECT_TRUE(bucket.lower_bound <= entries.at(at).key &&
                  (at == 0 || entries[at - 1].key < bucket.lower_bound));
      EXPECT_LE(bucket.shared_bytes, at == 0 ? 0 : naive_lcp(entries[at - 1].key, bucket.lower_bound));
      uint64_t ordinal = bucket.first_ordinal;
      for (const KeyRef& key : bucket.keys) {
        ASSERT_TRUE(std::string_view(bucket.text + key.offset, key.length) == entries.at(at).key);
        ordinal += bucket.copies;
        if (ordinal == ordinals[at + 1]) ++at, ++found;
      }
    });
    EXPECT_EQ(found, entries.size());
  }

  static std::vector<std::string> paths(size_t count) {
    std::mt19937_64 random(count);
    std::vector<std::string> keys(count);
    for (std::string& key : keys)
      key = fmt::format("host{}/{:x}/{:_<{}}", random() % 20, random(), "", random() % 400);
    return keys;
  }

  TestFolder folder_;
  SampleSorter::Options options_{.memory_bytes = 16 << 20, .scratch = folder_.path()};
  bool has_hint_ = true;
  uint64_t credit_ = 0;
};

TEST_F(SampleSorterTest, SortsAwkwardKeys) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    options_.threads = 1 + (seed % 3);
    options_.memory_bytes = 200 << 20;
    expect_sorts(awkward_keys(seed, seed * seed));
  }
}

TEST_F(SampleSorterTest, SortsMoreThanItsMemoryInAnyOrder) {
  std::vector<std::string> keys = paths(100'000);
  for (int order = 0; order < 3; ++order) {
    SCOPED_TRACE(order);
    options_.cheap_bytes = order == 1 ? UINT64_MAX : 0;
    has_hint_ = order != 2;
    expect_sorts(keys);
    EXPECT_GT(credit_, 4 * keys.size());
    order == 0 ? std::ranges::sort(keys) : std::ranges::reverse(keys);
  }
}

TEST_F(SampleSorterTest, ThreadsShareTheSpillFileAndDealAgainTogether) {
  options_.threads = 2;
  options_.memory_bytes = 100 << 20;
  options_.bypass_cache = true;
  std::vector<std::string> keys = paths(30'000);
  for (std::string& key : keys) key.resize(3000, '.');
  std::sort(keys.begin(), keys.begin() + 5000);
  expect_sorts(keys);
}

TEST_F(SampleSorterTest, HotKeysAreOnlyCountedWheneverTheyCome) {
  for (const std::string& hot : {std::string(), std::string("host7/") + std::string(300, 'h')}) {
    std::vector<std::string> keys = paths(20'000);
    keys.insert(keys.end(), hot.empty() ? 400'000 : 40'000, hot);
    keys.push_back(hot + '\0');
    expect_sorts(keys);
    std::ranges::reverse(keys);
    expect_sorts(keys);
  }
}

TEST_F(SampleSorterTest, SortsTheLongestKeysThatPartAtTheirEnd) {
  std::vector<std::string> keys = paths(20'000);
  for (int number = 0; number < 24; ++number)
    keys.push_back(std::string(kMaxKeyBytes - 2, 'k') + std::to_string(number % 20));
  expect_sorts(keys);
  std::ranges::sort(keys, std::greater());
  expect_sorts(keys);
}

TEST_F(SampleSorterTest, ItsSampleWeighsLongKeysInFullAndRepeatsOnce) {
  std::vector<std::string> keys = paths(10'000);
  for (char start = 'k'; start < 'o'; ++start) keys.emplace_back(550'000, start);
  keys.insert(keys.end(), 10'000, std::string(220, 'z'));
  std::array<double, 3> weights{};
  options_.sample = [&](std::string_view key, uint64_t bytes) {
    weights[key < "k" ? 0 : key < "z" ? 1 : 2] += static_cast<double>(bytes);
  };
  read(keys);
  EXPECT_NEAR(weights[1] / weights[0], 1, 0.1);
  EXPECT_LT(weights[2] / weights[0], 0.01);
}

TEST_F(SampleSorterTest, AFailureOnOneThreadEndsAll) {
  options_.threads = 3;
  options_.memory_bytes = 200 << 20;
  SampleSorter sorter = read(paths(5000));
  int failures = 0;
  const auto take = [](SortedBucket& bucket) {
    if (bucket.number >= 5) fail(Fault::kDisk, "full");
  };
  EXPECT_THROW(sorter.sort(take, [&] { ++failures; }), Error);
  EXPECT_EQ(failures, 1);
}

}  // namespace
}  // namespace prefixsort
