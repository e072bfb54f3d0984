#include "log/leader/repairer.h"

#include <algorithm>

namespace prefixsort {

LogRepairer::LogRepairer(LogHost& host, LogWriter& writer, LogPlacement& placement, uint64_t epoch,
                         std::function<void()> on_change)
    : calls_(host), writer_(writer), placement_(placement), epoch_(epoch), on_change_(std::move(on_change)) {}

void LogRepairer::look() {
  const auto& files = writer_.files();
  findings_.erase(findings_.begin(), findings_.upper_bound({writer_.dropped_through(), kNoNode}));
  for (const wal::File& file : files)
    for (const NodeId node : file.nodes()) check(file, node);
  for (const auto& [node, state] : placement_.nodes()) sweep(node);
  for (const bool is_its_turn : {true, false})
    for (const wal::File& file : files)
      if (!source_ && (id_of(file) > last_copied_) == is_its_turn) repair(file);
}

void LogRepairer::check(const wal::File& file, NodeId node) {
  if (!placement_.is_up(node) || busy_.contains(node)) return;
  const std::pair copy(id_of(file), node);
  const uint64_t incarnation = placement_.nodes().at(node).incarnation;
  const auto last = findings_.find(copy);
  if (last != findings_.end() && last->second.incarnation == incarnation &&
      calls_.now_us() < last->second.until_us)
    return;
  busy_.insert(node);
  wal::Request request;
  *request.mutable_read()->mutable_file() = file;
  request.mutable_read()->set_from(file.start());
  request.mutable_read()->set_form(wal::Read::CHECK);
  calls_.call(node, std::move(request), [=, this](const wal::Reply& reply) {
    busy_.erase(node);
    if (error_in(reply).fault() == Fault::kUnreachable) return;
    findings_[copy] = {incarnation, calls_.now_us() + (has_failed(reply) ? kRecheckGapUs : kCheckGapUs),
                       !has_failed(reply)};
    for (const wal::File& next : writer_.files())
      if (std::ranges::count(next.nodes(), node) > 0) check(next, node);
  });
}

// When it starts, and whenever it may have a file that has become useless.
void LogRepairer::sweep(NodeId node) {
  if (!placement_.is_up(node) || busy_.contains(node)) return;
  const auto& files = writer_.files();
  const Swept now{placement_.nodes().at(node).incarnation, writer_.dropped_through(),
                  writer_.count_abandoned(node)};
  if (const auto last = swept_.find(node); last != swept_.end() && last->second == now) return;
  busy_.insert(node);
  wal::Request request;
  request.set_epoch(epoch_);
  request.mutable_sweep()->mutable_horizon()->set_epoch(writer_.horizon().epoch);
  request.mutable_sweep()->mutable_horizon()->set_serial(writer_.horizon().serial);
  request.mutable_sweep()->mutable_kept()->Add(files.begin(), files.end());
  calls_.call(node, std::move(request), [=, this](const wal::Reply& reply) {
    busy_.erase(node);
    if (!has_failed(reply)) swept_[node] = now;
  });
}

std::vector<NodeId> LogRepairer::undamaged_copies(const wal::File& file) const {
  std::vector<NodeId> nodes;
  for (const NodeId node : file.nodes()) {
    const auto finding = findings_.find({id_of(file), node});
    if (finding == findings_.end() || finding->second.is_whole) nodes.push_back(node);
  }
  return nodes;
}

size_t LogRepairer::count_lacking() const {
  return std::ranges::count_if(writer_.files(), [&](const wal::File& file) {
    return placement_.count_machines(undamaged_copies(file)) < placement_.wanted_copies();
  });
}

void LogRepairer::repair(const wal::File& file) {
  const std::vector<NodeId> more = placement_.choose(undamaged_copies(file), {}, calls_.now_us());
  if (more.empty()) return;
  if (writer_.may_grow(id_of(file))) writer_.seal();
  if (writer_.may_grow(id_of(file))) return;
  last_copied_ = id_of(file);
  target_ = more.front();
  target_incarnation_ = placement_.nodes().at(target_).incarnation;
  wal::Read read;
  *read.mutable_file() = file;
  read.set_form(wal::Read::FRAMES);
  source_.emplace(calls_.host(), std::move(read), file.serial());
  copy_from(file.start());
}

void LogRepairer::copy_from(LogPosition from) {
  if (from == source_->file().end()) return end_copy(true);
  source_->read(from, [=, this](wal::Reply piece) {
    if (has_failed(piece)) return end_copy(false);
    wal::Request request;
    request.set_epoch(epoch_);
    *request.mutable_write()->mutable_file() = source_->file();
    request.mutable_write()->set_from(from);
    request.mutable_write()->set_frames(std::move(*piece.mutable_piece()));
    calls_.call(target_, std::move(request), [this, through = piece.through()](const wal::Reply& reply) {
      if (!has_failed(reply)) return copy_from(through);
      placement_.note_failed(target_, calls_.now_us());
      end_copy(false);
    });
  });
}

void LogRepairer::end_copy(bool is_whole) {
  const LogFileId file = id_of(source_->file());
  source_.reset();
  swept_.erase(target_);  // the file may have been dropped meanwhile
  if (!is_whole) return;
  findings_[{file, target_}] = {target_incarnation_, calls_.now_us() + kCheckGapUs, true};
  writer_.add_node(file, target_);
  on_change_();
  look();
}

}  // namespace prefixsort
