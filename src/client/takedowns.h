#pragma once

#include <set>

#include "client/cluster_client.h"
#include "client/json.h"
#include "input/line_reader.h"

namespace prefixsort {

// The tables of a token that is not for all. The leader judges by them: see leader/tables/table_rights.h.
using Permitted = std::vector<std::string>;

// A takedown as it is put together. Every method throws as soon as that is too large.
class NewTakedown {
 public:
  NewTakedown(ClusterClient& client, std::string table, Permitted permitted = {});

  void add_prefix(const std::string& prefix);
  void add_urls(std::string_view pattern);  // as for prefixes_of_urls
  void add_key(std::string_view key);
  void add_list(InputPiece list);
  // Returns once it is durable and in force.
  pb::Takedown commit(const std::string& reason);

  // Looks a few of the keys up in the current version, which shows a list that is not as it was meant.
  struct Sample {
    uint64_t keys = 0;
    uint64_t absent = 0;
  };
  Sample sample();
  // How many keys of the current version its prefixes and URLs hide. Throws if it cannot tell soon.
  // `permit` is as for a TableSet.
  uint64_t count_under_prefixes(const std::function<void(const std::string&)>& permit = [](auto&) {});

 private:
  void insert(std::string_view key, std::set<std::string>& into);
  bool is_stored(const std::string& key);
  void check_line_ends(const std::string& list, const std::vector<std::string>& keys_with_cr);

  ClusterClient& client_;
  std::string table_;
  Permitted permitted_;
  uint64_t node_memory_bytes_ = client_.cluster().memory_bytes;
  std::set<std::string> keys_;
  std::set<std::string> prefixes_;
  std::set<std::string> urls_;  // those of the prefixes that stand for URLs
  uint64_t bytes_ = 0;
};

pb::TakedownList list_takedowns(ClusterClient& client, const std::string& table,
                                const Permitted& permitted = {});
pb::Takedown lift_takedown(ClusterClient& client, const std::string& table, uint64_t id,
                           const Permitted& permitted = {});
// With their keys.
pb::TakedownList fetch_takedowns_in_force(ClusterClient& client, const std::string& table);
// Stages those of such a list that hide other keys than each one in force does, for the commit of that
// restore to add.
pb::RestoredTakedowns stage_missing_takedowns(ClusterClient& client, const std::string& table,
                                              const pb::TakedownList& list, uint64_t job);

Json takedown_json(const pb::Takedown& takedown);
Json takedowns_json(const pb::TakedownList& list);

}  // namespace prefixsort
