#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "catalog/catalog.h"
#include "delta/hidden_keys.h"
#include "protocol/ids.h"
#include "protocol/rpc.h"

namespace prefixsort {

// The catalogue's records, typed. Each value is the byte 1 (the version), then:
//
//   job/ID        JobRecord    forgotten/N, taken/N   ForgottenJobs; see job_history.h
//   plan/ID       Plan         manifest/ID   Manifest
//   chunks/ID     Dataset      report/ID     Report
//   input/ID      JobInput     files/ID      InputFiles
//   closing/ID    Closing; see closing.h
//   layer/ID      Manifest; see tables/manifests.h      unread/N  IdSet; see tables/inherited_pins.h
//   dataset/NAME  the id of the load, as a varint
//   removals/0    Removals     takedown/REQUEST  Takedown
//   piece/REQUEST/N  TakedownPiece     restored/ID   RestoredTakedowns
//   view/HASH     View, by the checksum of its name
//   removed/HASH  Table without versions, likewise; see tables/table_changes.h
//   marks/ID      MarkRecord; see tables/mark_records.h
//   roots/0       OutputRootList      appended/N    AppendRecord
//
// table/NAME is the byte 3 and a Table. Up to release 0.3.0 it was like dataset/NAME, which opens as
// version 1. Records with lines for every node are stored as the byte 2 and a packed block (format/codec.h).
class Records {
 public:
  // Changes that are made all together or not at all.
  class Change {
   public:
    Change& put_job(const pb::JobRecord& record) { return put("job", record.id(), record); }
    Change& put(std::string_view kind, uint64_t job, const google::protobuf::MessageLite& message);
    Change& put_packed(std::string_view kind, uint64_t job, const google::protobuf::MessageLite& message);
    Change& put_report(uint64_t job, const pb::Report& report) { return put_packed("report", job, report); }
    Change& drop(std::string_view kind, uint64_t job);
    Change& put_dataset(const std::string& name, uint64_t job);          // job 0 removes the name
    Change& put_table(const std::string& name, const pb::Table& table);  // one without versions is removed
    // The disks must have room for so many bytes of takedowns that will follow, too.
    Change& expect(uint64_t bytes) {
      expected_bytes_ = bytes;
      return *this;
    }

    // It must be made however full the disks are.
    Change& use_reserve() {
      uses_reserve_ = true;
      return *this;
    }

    bool empty() const { return values_.empty(); }

   private:
    friend class Records;
    Change& put_readable(std::string key, std::string value, const google::protobuf::MessageLite& message);

    Catalog::Records values_;
    uint64_t expected_bytes_ = 0;
    bool uses_reserve_ = false;
  };

  // `write` is called with `state_mutex` held, and lets go of it while it waits for the catalogue.
  Records(std::unique_ptr<Catalog::Term> term, std::mutex& state_mutex);

  Catalog::Term& term() { return *term_; }
  // False once the lease may have run out, or a write has left the catalogue in an unknown state.
  bool sound() const { return !in_doubt_ && term_->holds(); }
  // Returns the bytes exchanged with etcd. It may refuse a change, as with kDisk. Any other failure ends this
  // leader's term.
  uint64_t write(const Change& change, Charge charge);
  // Changes only this leader's copy.
  void amend(const Change& change);

  // What the leader takes to hold them all, and one with this key and size, and all that it makes of them.
  uint64_t memory_bytes() const { return memory_bytes_; }
  static uint64_t memory_bytes_of(std::string_view key, uint64_t value_bytes);
  uint64_t stored_bytes(std::string_view kind, uint64_t job) const {
    return values_.at(key_of(kind, job)).size();
  }

  // Rises with each change.
  uint64_t version() const { return version_; }
  const std::map<uint64_t, pb::JobRecord>& jobs() const { return jobs_; }
  const pb::JobRecord& job(uint64_t id) const;  // throws kMissing
  const std::map<std::string, pb::Table>& tables() const { return tables_; }
  const pb::Table& table(const std::string& name) const;  // throws kMissing
  // If there is none, it has no versions, but counts on from an earlier table of that name.
  pb::Table table_or_empty(const std::string& name) const;
  const std::map<std::string, uint64_t>& datasets() const { return datasets_; }
  uint64_t dataset(const std::string& name) const;  // throws kMissing
  struct Takedown {
    pb::Takedown record;  // without `hidden`
    HiddenKeys hidden;
    uint64_t listed_bytes = 0;  // of `hidden`
    uint64_t digest = 0;        // likewise
    uint64_t restored_by = 0;   // while it takes its id from that job's RestoredTakedowns
  };
  // By their ids under one name. A table has those of its views too.
  using Takedowns = std::map<uint64_t, const Takedown*>;
  const Takedowns& takedowns(const std::string& table) const;
  const std::map<std::string, Takedowns>& takedowns_by_table() const { return takedowns_by_table_; }
  const std::map<uint64_t, Takedown>& takedowns_by_request() const { return takedowns_; }
  // Those of restores that have not put them in force, by their requests.
  const std::map<uint64_t, Takedown>& staged_takedowns() const { return staged_takedowns_; }
  // Each name that it has an id under, with that id.
  static std::map<std::string, uint64_t> ids_of(const pb::Takedown& takedown);
  const std::map<std::string, pb::View>& views() const { return views_; }
  static uint64_t digest_of(const pb::HiddenKeys& hidden);
  static std::string piece_kind(uint64_t request) { return key_of("piece", request); }
  // Its own, or those of its pieces. Throws kMissing if one of those is.
  pb::HiddenKeys hidden_of(const pb::Takedown& takedown) const;
  // The loads whose chunks make up the dataset that this load stored. It is the last.
  Ids loads_in(uint64_t load) const;
  // Those whose chunks are a job's input.
  Ids loads_of(const pb::JobRecord& record) const;
  bool has(std::string_view kind, uint64_t job) const { return values_.contains(key_of(kind, job)); }
  // The jobs that have a record of this kind.
  Ids jobs_with(std::string_view kind) const;

  template <typename Message>
  std::optional<Message> get(std::string_view kind, uint64_t job) const {
    const auto found = values_.find(key_of(kind, job));
    return found == values_.end() ? std::nullopt : std::optional(parse<Message>(content_of(found->second)));
  }

 private:
  static std::string key_of(std::string_view kind, uint64_t job);
  static std::string content_of(std::string_view value);
  void check(const Change& change) const;
  void check_manifests(const Change& change) const;
  uint64_t held_bytes(const std::string& key) const;
  void apply(const std::string& key, std::string_view value);
  void index_takedown(pb::Takedown record);
  void admit_takedowns(uint64_t job);
  void unindex_takedown(uint64_t request);

  std::unique_ptr<Catalog::Term> term_;
  std::mutex& state_mutex_;
  bool in_doubt_ = false;
  uint64_t version_ = 1;
  uint64_t memory_bytes_ = 0;
  std::map<uint64_t, pb::JobRecord> jobs_;
  std::map<std::string, pb::Table> tables_;
  std::map<std::string, uint64_t> datasets_;
  std::map<std::string, std::string> values_;  // the rest, as stored
  // These are in `values_` too.
  std::map<uint64_t, Takedown> takedowns_;
  std::map<uint64_t, Takedown> staged_takedowns_;
  std::map<std::string, Takedowns> takedowns_by_table_;
  std::map<std::string, pb::View> views_;
  std::map<uint64_t, Ids> layers_below_;  // of the manifests that have any
};

}  // namespace prefixsort
