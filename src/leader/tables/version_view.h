#pragma once

#include "leader/tables/hidden_lists.h"
#include "leader/tables/manifests.h"

namespace prefixsort {

// The checksums in a table's last outline. Its next version has nearly the same.
struct GroupSums {
  struct Sum {
    std::shared_ptr<const Manifest::Group> lines;  // only compared
    uint64_t first_part = 0;
    uint64_t placement = 0;
    uint64_t checksum = 0;
  };
  std::shared_ptr<const KeyList> splitters{};
  std::string between{};  // the splitters between the groups
  std::vector<Sum> groups{};
  size_t next_turn = 0;
  int64_t used_ms = 0;
};

// What a reader is told of one version, by the leader or by a keeper that stands in for it.
class VersionView {
 public:
  using Place = std::function<void(pb::RangeView&)>;  // adds where the range's copies are

  // `placement` changes whenever many copies may have come or gone, as with a node.
  VersionView(const StoredVersion& version, Place place, uint64_t placement = 0)
      : version_(version), place_(std::move(place)), placement_(placement) {}

  pb::RangeView range(uint32_t number) const;
  pb::TableView group(uint32_t number) const;
  // `number` is the version's. The summary has only what the catalogue says.
  pb::TableView open(const pb::OpenTable& request, uint64_t number, const Records& records,
                     const HiddenLists& hidden, GroupSums* known = nullptr) const;

 private:
  void add_groups(pb::TableView& outline, GroupSums& known) const;

  const StoredVersion& version_;
  Place place_;
  uint64_t placement_;
};

// The version that is asked for, by NAME, by NAME@NUMBER or through a view. Throws kMissing.
pb::Table::Version version_named(const Records& records, const pb::OpenTable& request);

// After a commit all nodes ask for the same outline, which takes a pass over the groups to make.
class Outlines {
 public:
  pb::TableView get(const pb::OpenTable& request, Stamp stamp, int64_t now_ms,
                    const std::function<pb::TableView(GroupSums&)>& make);
  // The versions that nodes may have been told of. One that its table has dropped is named one last time.
  Ids cached_versions(const Records& records);

 private:
  std::map<uint64_t, std::string> tables_;  // of those, by job
  Stamp stamp_;
  int64_t made_ms_ = 0;
  std::map<std::string, pb::TableView> by_name_;
  std::map<std::string, GroupSums> sums_;
};

// Answers a request that has `held_takedowns`.
pb::TableView view_takedowns(const Records& records, const HiddenLists& hidden, const pb::OpenTable& request);

}  // namespace prefixsort
