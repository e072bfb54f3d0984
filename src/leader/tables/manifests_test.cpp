#include "leader/tables/manifests.h"

#include <gtest/gtest.h>

namespace prefixsort {
namespace {

// With so many keys in each range.
pb::Manifest lines_of(const Ids& keys) {
  pb::Manifest lines;
  for (const uint64_t count : keys) lines.add_ranges()->mutable_kept()->set_keys(count);
  return lines;
}

pb::Manifest layer_on(uint64_t job, uint64_t range, uint64_t keys) {
  pb::Manifest layer = lines_of({keys});
  layer.add_layers(job);
  *layer.mutable_numbers() = to_id_set({range});
  return layer;
}

TEST(Manifests, ALayerMustAddUpThroughThoseBelowIt) {
  StoredVersion base;
  base.manifest.add({1, std::make_shared<const pb::Manifest>(lines_of({10, 20}))});
  EXPECT_NO_THROW(check_layer(layer_on(1, 1, 21), &base, {31}));
  EXPECT_THROW(check_layer(layer_on(1, 0, 21), &base, {31}), Error);
  EXPECT_THROW(check_layer(layer_on(1, 2, 21), &base, {31}), Error);
  EXPECT_THROW(check_layer(layer_on(2, 1, 21), &base, {31}), Error);
  EXPECT_THROW(check_layer(layer_on(1, 1, 21), nullptr, {31}), Error);
}

TEST(Manifests, OnlyAJobWithABaseSharesSegments) {
  pb::Manifest lines = lines_of({10});
  EXPECT_NO_THROW(check_layer(lines, nullptr, {10}));
  lines.mutable_ranges(0)->set_job(1);
  EXPECT_THROW(check_layer(lines, nullptr, {10}), Error);
}

}  // namespace
}  // namespace prefixsort
