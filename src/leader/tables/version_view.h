#pragma once

#include "leader/tables/hidden_lists.h"
#include "leader/tables/manifests.h"

namespace prefixsort {

// What a reader is told of one version, by the leader or by a keeper that stands in for it.
class VersionView {
 public:
  using Place = std::function<void(pb::RangeView&)>;  // adds where the range's copies are

  VersionView(const StoredVersion& version, Place place) : version_(version), place_(std::move(place)) {}

  pb::RangeView range(uint32_t number) const;
  pb::TableView group(uint32_t number) const;
  // `number` is the version's. The summary has only what the catalogue says.
  pb::TableView open(const pb::OpenTable& request, uint64_t number, const Records& records,
                     const HiddenLists& hidden) const;

 private:
  void add_groups(pb::TableView& outline) const;

  const StoredVersion& version_;
  Place place_;
};

// The version that is asked for, by NAME, by NAME@NUMBER or through a view. Throws kMissing.
pb::Table::Version version_named(const Records& records, const pb::OpenTable& request);

// After a commit all nodes ask for the same outline, which takes a pass over the ranges to make.
class Outlines {
 public:
  pb::TableView get(const pb::OpenTable& request, Stamp stamp, int64_t now_ms,
                    const std::function<pb::TableView()>& make);
  // The versions that nodes may have been told of. One that its table has dropped is named one last time.
  Ids cached_versions(const Records& records);

 private:
  std::map<uint64_t, std::string> tables_;  // of those, by job
  Stamp stamp_;
  int64_t made_ms_ = 0;
  std::map<std::string, pb::TableView> by_name_;
};

// Answers a request that has `held_takedowns`.
pb::TableView view_takedowns(const Records& records, const HiddenLists& hidden, const pb::OpenTable& request);

}  // namespace prefixsort
