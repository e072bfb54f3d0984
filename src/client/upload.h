#pragma once

#include <optional>

#include "client/cluster_client.h"
#include "client/removal_lists.h"
#include "input/line_reader.h"
#include "job/planning/known_files.h"
#include "load/placement.h"
#include "protocol/ids.h"
#include "strings/entry.h"

namespace prefixsort {

struct UploadOptions {
  Path scratch;
  uint64_t expected_bytes = 0;  // a lower bound, if one is known
  size_t threads = 1;
  LineReaderOptions reading;
  size_t readers = 1;                                                  // see CutOptions
  std::function<void(uint64_t input_bytes)> stored = [](uint64_t) {};  // called from all threads
  // Then it keeps no later job waiting if it falls silent: its sender may be trying another node.
  bool runs_on_node = false;
  std::optional<uint64_t> ticket{};  // from when its request began, if that was earlier
};

// Gives up to 4 MiB of whole lines, or nothing at the end and from then on.
using LineBatches = std::function<std::string()>;

// Input being stored on the cluster, two copies of each chunk. Unless it is committed or submitted, it
// gets deleted again.
class Upload {
 public:
  // The job takes its place among its table's now, and its removals are stored.
  Upload(ClusterClient& client, const pb::JobSpec& spec, const RemovalLists* removals,
         const UploadOptions& options);
  // To make or replace the dataset of this name. It waits up to `patience_ms` for nodes that are away.
  Upload(ClusterClient& client, std::string dataset, int64_t patience_ms);

  uint64_t job() const { return job_; }
  // Whether `job` is an earlier one with the same request id, whose input is then only compared.
  bool is_repeat() const { return job_ != new_job_; }
  Totals totals() const;
  uint64_t unchecked_objects() const { return unchecked_objects_; }  // that `store_local` took from S3

  // If any of these throws, the load is recorded as failed.
  void store(InputPieces pieces, const UploadOptions& options);
  void store_removals(const RemovalLists& lists, const UploadOptions& options);  // if it began without any
  void store_lines(const LineBatches& batches, const UploadOptions& options);
  // Stores regular files, but for those that the table's current version, or the dataset, holds already.
  void store_files(const std::vector<FixedFile>& inputs, UploadOptions options);
  // Tells `waiting` of a node that is away.
  void store_local(const std::vector<std::string>& patterns, std::string_view nodes,
                   std::function<void(const std::string& node)> waiting);

  void set_posts(const pb::Posts& posts) { *spec_.mutable_append() = posts; }

  // And then one of these two.
  void commit();
  uint64_t submit();  // returns the job

 private:
  void check() const;
  void store_chunks_of(const ChunkSource& chunks, const UploadOptions& options);
  void run_or_fail(const std::function<void()>& step);
  // Calls `offer` until the leader finds no chunk on one machine, and copies those that it does find.
  void hand_over(const std::function<pb::Shortfall()>& offer);
  void fetch_base();
  const std::string& choose_lineage();
  void list_files(const pb::FileDigests& digests);
  using TakeReply = std::function<void(NodeId, const std::string& body)>;
  void call_nodes(std::map<NodeId, pb::Request> requests, const TakeReply& take);
  void leave_out_known(FileMatcher& matcher, pb::SortSplits files, Listings& listings);
  void gather_local(const std::vector<std::string>& patterns, const Ids& origins);

  ClusterClient& client_;
  pb::StatusReply status_;
  std::vector<NodeId> targets_;  // live and not drained
  pb::JobSpec spec_;
  uint64_t new_job_;
  std::jthread showing_;  // see show_loader.h
  uint64_t job_;
  Pin pin_;
  Placement placement_;
  pb::Submit submit_;  // its chunks, and its files
  uint64_t unchecked_objects_ = 0;
  Totals streamed_;  // the lines given to `store`
  std::string dataset_;
  int64_t patience_ms_ = 0;
  std::function<void(const std::string&)> waiting_;
  pb::BaseFiles base_;
};

}  // namespace prefixsort
