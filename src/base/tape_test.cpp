#include "base/tape.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

using Records = std::vector<std::pair<uint64_t, std::string>>;

Records read_records(const Tape& tape) {
  Records records;
  for (Tape::Reader reader(tape); reader.more();) {
    const uint64_t number = reader.fields().varint();
    records.emplace_back(number, reader.fields().sized());
  }
  return records;
}

// Spill files have no name, so they are found among the process's open files.
std::vector<Path> spill_files(const Path& folder) {
  std::vector<Path> files;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    if (std::filesystem::read_symlink(entry, ignored).parent_path() == folder) files.push_back(entry);
  }
  return files;
}

TEST(Tape, InterleavedTapesReadBackWithinAnyBudgetAndReturnIt) {
  const TestFolder folder;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const int64_t budget_bytes = std::vector<int64_t>{0, 3000, 1 << 30}[seed % 3];
    TapeBudget budget{budget_bytes, size_t{16} << (random() % 10), folder.path()};
    Scratch scratch(budget);
    std::vector<Tape> tapes;
    std::vector<Records> models(4);
    while (tapes.size() < models.size()) tapes.emplace_back(scratch);
    for (int step = 0; step < 500; ++step) {
      const size_t at = random() % 3;  // the last tape stays empty
      const std::string text(random() % (step % 100 == 0 ? 100'000 : 30), static_cast<char>(random()));
      const uint64_t number = random() >> (step % 64);
      tapes[at].add_text(text, number);
      models[at].emplace_back(number, text);
      ASSERT_GE(budget.free_bytes, 0);
      if (random() % 200 != 0) continue;
      tapes[at].clear();
      models[at].clear();
    }
    for (size_t at = 0; at < tapes.size(); ++at) {
      EXPECT_EQ(tapes[at].empty(), models[at].empty());
      tapes[at].seal();
      const Tape moved = std::move(tapes[at]);
      EXPECT_EQ(read_records(moved), models[at]);
      EXPECT_EQ(read_records(moved), models[at]);
    }
    EXPECT_EQ(budget.free_bytes, budget_bytes);
    EXPECT_EQ(spill_files(folder.path()).size(), budget_bytes < 1 << 30 ? 1 : 0);
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  }
}

TEST(Tape, DamageToTheSpillFileIsFound) {
  const TestFolder folder;
  TapeBudget budget{0, 256, folder.path()};
  Scratch scratch(budget);
  Tape tape(scratch);
  tape.add_text("intact", 7U);
  tape.seal();
  File::open_for_writing(spill_files(folder.path()).at(0)).write_at(3, "X");
  EXPECT_THROW(read_records(tape), Error);
}

TEST(Tape, WhatItSpillsTakesNoMemory) {
  const TestFolder folder;
  TapeBudget budget{0, 64, folder.path()};
  Scratch scratch(budget);
  Tape tape(scratch);
  const auto heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const size_t bytes_before = heap_bytes();
  for (uint64_t number = 0; number < 20'000; ++number) tape.add_text(std::string(40, 't'), number);
  tape.seal();
  EXPECT_LT(heap_bytes(), bytes_before + 10'000);
  EXPECT_EQ(read_records(tape).size(), 20'000U);
}

}  // namespace
}  // namespace prefixsort
