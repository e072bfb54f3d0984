#pragma once

#include "client/open_post.h"
#include "client/upload.h"

// An append is a merge of one or more *posts*. A small post goes to the leader's node, which commits all that
// wait as one: see node/uploads/appender.h. A large one is a merge by itself. Every post has an id, by which
// the leader commits it only once: see leader/jobs/append_log.h.
namespace prefixsort {

constexpr size_t kMostSmallPostBytes = 1 << 20;

struct AppendRequest {
  std::string table;
  std::string request_id;               // may be empty
  bool unique = false;                  // as `merge -u`
  int64_t patience_ms = 0;              // counted from when its lines have been read
  bool waits_for_room = false;          // if too many posts are waiting. Otherwise that throws
  std::function<void()> check = [] {};  // is called while it waits, and may throw to stop
  // Is called whenever the post has a new ticket, before it is sent, and may throw to stop it.
  std::function<void()> check_first = [] {};
  std::function<void()> stored = [] {};  // is called once a large post holds no memory any more
};

struct Appended {
  uint64_t lines = 0;
  uint64_t version = 0;
};

LineBatches read_batches(InputPieces pieces, const LineReaderOptions& options);

// Returns once the lines are committed. If it throws, they are all there or all absent.
Appended append_lines(ClusterClient& client, const AppendRequest& request, OpenPost& post,
                      LineBatches batches, const UploadOptions& options);

pb::JobSpec append_spec(const std::string& table, bool unique);
uint64_t await_commit(ClusterClient& client, uint64_t job);  // returns the version

}  // namespace prefixsort
