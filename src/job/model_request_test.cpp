#include "job/model_request.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

constexpr ClusterShape kCluster{.nodes = 16, .keepers = 3, .memory_bytes = 1 << 30};

pb::SourceNote note_of(uint64_t bytes, uint64_t credit) {
  pb::SourceNote note;
  note.set_front_coded_bytes(bytes);
  note.set_prefix_credit(credit);
  note.mutable_input()->mutable_totals()->set_keys(bytes / 100);
  return note;
}

// What a job asks for whose first source is `first`, and whose others are all `rest`.
ModelRequest wanted_by(const pb::SourceNote& first, const pb::SourceNote& rest) {
  Lineup lineup;
  for (uint64_t source = 0; source < kCluster.nodes; ++source) {
    const pb::SourceNote& note = source == 0 ? first : rest;
    lineup.sources.push_back(source);
    lineup.extents.push_back({.bytes = note.front_coded_bytes()});
    lineup.front_coded_bytes += note.front_coded_bytes();
    lineup.prefix_credit += note.prefix_credit();
  }
  return model_request(lineup, size_job(lineup, kCluster), false).value();
}

TEST(ModelRequest, AnEarlyOneServesOnlyAJobOfLikeSources) {
  const pb::SourceNote first = note_of(100'000'000, 40'000'000);
  const ModelRequest early = early_model_request(0, first, kCluster, false).value();
  EXPECT_TRUE(early.serves_as(wanted_by(first, note_of(95'000'000, 38'000'000))));
  EXPECT_TRUE(early.serves_as(wanted_by(first, note_of(130'000'000, 50'000'000))));
  EXPECT_FALSE(early.serves_as(wanted_by(first, note_of(300'000'000, 120'000'000)))) << "too small a sample";
  EXPECT_FALSE(early.serves_as(wanted_by(first, note_of(100'000'000, 0)))) << "the job cannot pay for it";
}

TEST(ModelRequest, TheLargestSourceTrains) {
  EXPECT_EQ(wanted_by(note_of(200'000'000, 0), note_of(100'000'000, 0)).command.source(), 0);
  EXPECT_NE(wanted_by(note_of(50'000'000, 0), note_of(100'000'000, 0)).command.source(), 0);
}

TEST(ModelRequest, AGuessIsMadeOnlyIfTheSourcesOwnCreditPaysForIt) {
  size_t guesses = 0;
  for (uint64_t bytes = 0; bytes < uint64_t{1} << 36; bytes = (3 * bytes) + 1) {
    for (uint64_t credit = 0; credit <= bytes; credit = (3 * credit) + 1) {
      const auto early = early_model_request(0, note_of(bytes, credit), kCluster, false);
      guesses += early ? 1 : 0;
      EXPECT_LE(early ? early->cost_bytes() : 0, credit / 8) << bytes;
    }
  }
  EXPECT_GT(guesses, 0);
}

}  // namespace
}  // namespace prefixsort
