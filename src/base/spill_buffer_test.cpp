#include "base/spill_buffer.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

using Records = std::vector<std::pair<uint64_t, std::string>>;

Records read_records(const SpillBuffer& buffer) {
  Records records;
  for (SpillBuffer::Reader reader(buffer); reader.more();) {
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

TEST(SpillBuffer, InterleavedBuffersReadBackWithinAnyBudgetAndReturnIt) {
  const TestFolder folder;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const int64_t budget_bytes = std::vector<int64_t>{0, 3000, 1 << 30}[seed % 3];
    SpillBudget budget{budget_bytes, size_t{16} << (random() % 10), folder.path()};
    Scratch scratch(budget);
    std::vector<SpillBuffer> buffers;
    std::vector<Records> models(4);
    while (buffers.size() < models.size()) buffers.emplace_back(scratch);
    for (int step = 0; step < 500; ++step) {
      const size_t at = random() % 3;  // the last spill buffer stays empty
      const std::string text(random() % (step % 100 == 0 ? 100'000 : 30), static_cast<char>(random()));
      const uint64_t number = random() >> (step % 64);
      buffers[at].add_text(text, number);
      models[at].emplace_back(number, text);
      ASSERT_GE(budget.free_bytes, 0);
      if (random() % 200 != 0) continue;
      buffers[at].clear();
      models[at].clear();
    }
    for (size_t at = 0; at < buffers.size(); ++at) {
      EXPECT_EQ(buffers[at].empty(), models[at].empty());
      buffers[at].seal();
      const SpillBuffer moved = std::move(buffers[at]);
      EXPECT_EQ(read_records(moved), models[at]);
      EXPECT_EQ(read_records(moved), models[at]);
    }
    EXPECT_EQ(budget.free_bytes, budget_bytes);
    EXPECT_EQ(spill_files(folder.path()).size(), budget_bytes < 1 << 30 ? 1 : 0);
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  }
}

TEST(SpillBuffer, AFrugalTaskSpendsItsLoanFirstAndLeavesRoomForServing) {
  const TestFolder folder;
  SpillBudget budget{.free_bytes = 2560, .chunk_bytes = 256, .folder = folder.path(), .serving_bytes = 1024};
  const auto fill = [](SpillBuffer& buffer, int chunks) {
    while (chunks-- > 0) buffer.add_text(std::string(200, 't'), 0U);
    buffer.seal();
  };
  Scratch owner(budget, Scratch::Habit::kFrugal);
  owner.add_loan({.bytes = 1024});
  SpillBuffer keys(owner);
  fill(keys, 4);
  EXPECT_EQ(budget.free_bytes, 2560);
  fill(keys, 20);
  EXPECT_EQ(budget.free_bytes, 1024);
  Scratch origin(budget);
  SpillBuffer reply(origin);
  fill(reply, 4);
  EXPECT_EQ(spill_files(folder.path()).size(), 1);
  EXPECT_EQ(read_records(keys).size(), 24);
  keys.clear();
  reply.clear();
  EXPECT_EQ(budget.free_bytes, 2560);
}

TEST(SpillBuffer, DamageToTheSpillFileIsFound) {
  const TestFolder folder;
  SpillBudget budget{0, 256, folder.path()};
  Scratch scratch(budget);
  SpillBuffer buffer(scratch);
  buffer.add_text("intact", 7U);
  buffer.seal();
  File::open_for_writing(spill_files(folder.path()).at(0)).write_at(3, "X");
  EXPECT_THROW(read_records(buffer), Error);
}

TEST(SpillBuffer, WhatItSpillsTakesNoMemory) {
  const TestFolder folder;
  SpillBudget budget{0, 64, folder.path()};
  Scratch scratch(budget);
  SpillBuffer buffer(scratch);
  const auto heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const size_t bytes_before = heap_bytes();
  for (uint64_t number = 0; number < 20'000; ++number) buffer.add_text(std::string(40, 't'), number);
  buffer.seal();
  EXPECT_LT(heap_bytes(), bytes_before + 10'000);
  EXPECT_EQ(read_records(buffer).size(), 20'000U);
}

}  // namespace
}  // namespace prefixsort
