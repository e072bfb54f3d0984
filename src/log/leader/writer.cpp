#include "log/leader/writer.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

constexpr int64_t kLeastPatienceUs = 40'000;
constexpr int64_t kMostPatienceUs = 4'000'000;

std::span<const NodeId> nodes_of(const wal::File& file) {
  return {file.nodes().data(), static_cast<size_t>(file.nodes_size())};
}

}  // namespace

LogWriter::LogWriter(LogHost& host, LogPlacement& placement, uint64_t epoch, const wal::Head& head,
                     uint64_t file_bytes)
    : host_(host),
      placement_(placement),
      epoch_(epoch),
      file_bytes_(file_bytes),
      files_(head.files().begin(), head.files().end()),
      end_(head.end()) {
  invariant(files_.empty() || files_.back().epoch() < epoch, "an epoch has one writer");
}

LogFileId LogWriter::horizon() const { return open_ ? id_of(*open_) : LogFileId{epoch_, next_serial_}; }

void LogWriter::write(std::string frames, Done done) {
  invariant(!is_busy() && !frames.empty(), "one group is written at a time");
  frames_ = std::move(frames);
  done_ = std::move(done);
  failed_.clear();
  last_failure_.clear();
  patience_us_ = std::clamp(4 * usual_us_, kLeastPatienceUs, kMostPatienceUs);
  open_&& is_fit(*open_) ? send() : open_and_send();
}

bool LogWriter::is_fit(const wal::File& file) {
  return file.end() - file.start() < file_bytes_ &&
         placement_.count_machines(nodes_of(file)) == nodes_of(file).size() &&
         placement_.choose(nodes_of(file), {}, host_.now_us()).empty();
}

void LogWriter::open(std::span<const NodeId> nodes) {
  close();
  open_.emplace();
  open_->set_epoch(epoch_);
  open_->set_serial(next_serial_++);
  open_->set_start(end_);
  open_->set_end(end_);
  open_->mutable_nodes()->Assign(nodes.begin(), nodes.end());
}

void LogWriter::close() {
  if (open_ && open_->start() == open_->end())
    for (const NodeId node : open_->nodes()) ++abandoned_[node];
  open_.reset();
  seals_next_ = false;
}

void LogWriter::open_and_send() {
  const std::vector<NodeId> nodes = placement_.choose({}, failed_, host_.now_us());
  if (nodes.size() < LogPlacement::kLeastCopies) {
    return finish(Error(Fault::kUnreachable, fmt::format("a post needs two machines, but {} can store it{}{}",
                                                         nodes.empty() ? "none" : "only one",
                                                         failed_.empty() ? "" : ": ", last_failure_)));
  }
  open(nodes);
  send();
}

void LogWriter::send() {
  invariant(open_->end() == end_, "only the last file grows");
  attempt_.emplace(host_);
  sent_us_ = host_.now_us();
  awaited_ = {open_->nodes().begin(), open_->nodes().end()};
  wal::Request request;
  request.set_epoch(epoch_);
  *request.mutable_write()->mutable_file() = *open_;
  request.mutable_write()->set_from(end_);
  request.mutable_write()->set_frames(frames_);
  for (const NodeId node : awaited_)
    attempt_->call(node, request, [=, this](const wal::Reply& reply) { on_reply(node, reply); });
  attempt_->after(patience_us_, [this] { on_late(patience_us_); });
}

void LogWriter::on_reply(NodeId node, const wal::Reply& reply) {
  const int64_t now_us = host_.now_us();
  const bool is_new_file = open_->start() == end_;
  if (has_failed(reply)) {
    if (error_in(reply).fault() == Fault::kStale) return finish(error_in(reply));
    // One that has only restarted refuses the old file, but can take a new one.
    placement_.note_slow(node, now_us);
    if (is_new_file) {
      placement_.note_failed(node, now_us);
      failed_.insert(node);
      last_failure_ = reply.error();
    }
    return open_and_send();
  }
  awaited_.erase(node);
  if (!awaited_.empty()) return;
  usual_us_ += (now_us - sent_us_ - usual_us_) / 4;
  end_ += frames_.size();
  open_->set_end(end_);
  if (is_new_file) files_.push_back(*open_);
  invariant(id_of(files_.back()) == id_of(*open_), "the open file is the last");
  files_.back().set_end(end_);
  finish({});
}

// It moves only if that costs no copy. The patience doubles, so that slow disks everywhere are waited for.
void LogWriter::on_late(int64_t waited_us) {
  std::set<NodeId> excluded = failed_;
  for (const NodeId node : awaited_) {
    placement_.note_slow(node, host_.now_us());
    excluded.insert(node);
  }
  const std::vector<NodeId> others = placement_.choose({}, excluded, host_.now_us());
  if (others.size() >= nodes_of(*open_).size()) {
    patience_us_ = std::min(2 * waited_us, kMostPatienceUs);
    open(others);
    return send();
  }
  if (placement_.count_machines(nodes_of(*open_)) < nodes_of(*open_).size()) return open_and_send();
  attempt_->after(kLeastPatienceUs, [=, this] { on_late(waited_us); });
}

void LogWriter::finish(std::optional<Error> error) {
  attempt_.reset();
  if (error || seals_next_) close();
  std::exchange(done_, nullptr)(std::move(error));
}

void LogWriter::seal() {
  seals_next_ = true;
  if (!is_busy()) close();
}

void LogWriter::add_node(LogFileId file, NodeId node) {
  invariant(!may_grow(file), "only a sealed file gets another copy");
  const auto found = std::ranges::find(files_, file, [](const wal::File& one) { return id_of(one); });
  if (found != files_.end() && std::ranges::count(found->nodes(), node) == 0) found->add_nodes(node);
}

void LogWriter::drop_before(LogPosition start) {
  for (; !files_.empty() && files_.front().end() <= start; files_.pop_front()) {
    if (may_grow(id_of(files_.front()))) seal();
    if (may_grow(id_of(files_.front()))) return;
    dropped_through_ = id_of(files_.front());
  }
}

}  // namespace prefixsort
