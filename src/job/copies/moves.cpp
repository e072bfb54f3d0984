// How a reconciler puts one node in the place of another. The new one gets a further copy of each file, and
// only then is the old one unwanted. A move that is given up makes the new one unwanted instead.
#include <algorithm>

#include "job/copies/reconciler.h"

namespace prefixsort {

std::optional<Reconciler::Share> Reconciler::share_of(const FileKey& file, NodeId node) const {
  if (!is_live(file) || work_.contains(ranges_.ranges_of(file).front())) return std::nullopt;
  Share share{.range = ranges_.ranges_of(file).front()};
  const FileIndex::Files& held = index_.files(node);
  std::set<FileKey> layers;
  for (const Item& item : ranges_.items_of(share.range)) {
    if (!item.version->is_named || std::ranges::count(item.holders(), node) == 0) continue;
    const Grade grade = item.version->grade(item.number);
    if (grade.safety != Safety::kMirrored || grade.is_short || grade.has_surplus) return std::nullopt;
    for (const NodeId other : item.holders()) {
      if (other != node && world_.keeps(other)) share.others.insert(other);
    }
    for (auto layer = held.find(item.file()); layer != held.end() && layers.insert(layer->first).second;
         layer = FileIndex::parent_of(held, layer->first))
      share.bytes += layer->second.bytes;
  }
  return layers.contains(file) ? std::optional(std::move(share)) : std::nullopt;
}

std::vector<FileKey> Reconciler::files_not_apart() {
  catch_up();
  std::vector<FileKey> files;
  for (KeptVersion* version : versions()) {
    if (!version->is_named || version->health().not_apart == version->health().unmirrored) continue;
    for (const auto& [item, grade] : version->flaws()) {
      if (grade.safety == Safety::kMirrored && !grade.is_apart) files.push_back(version->subject().key(item));
    }
  }
  return files;
}

bool Reconciler::move(RangeId range, NodeId from, NodeId to, std::function<void(bool)> ended) {
  constexpr size_t kCopiesPerVersion = 4;
  if (users_.has_others || work_.contains(range)) return false;
  work_[range].move =
      std::make_unique<Move>(from, to, std::move(ended), kCopiesPerVersion * ranges_.items_of(range).size());
  moving_.insert(range);
  to_review_.push_back(range);
  return true;
}

// Whether the file has yet to go to the new node, and would be no worse placed there.
bool Reconciler::is_moved(const Move& move, const Item& item) const {
  std::vector<NodeId> nodes = item.holders();
  if (!item.version->is_named || std::ranges::count(nodes, move.to) > 0 || std::erase(nodes, move.from) == 0)
    return false;
  nodes.insert(nodes.begin(), move.to);
  const std::vector<NodeId> best = best_holders(world_, nodes, copies_);
  return best.size() == copies_ && std::ranges::count(best, move.to) > 0 &&
         world_.copy_sets.apart(best[0], best[1]);
}

void Reconciler::advance_move(RangeId range, Work& work, std::vector<Order>& orders) {
  Move& move = *work.move;
  if (move.giver == move.to || (move.giver == move.from && !users_.has_others)) return;
  const auto settle = [&](NodeId giver) {
    move.giver = giver;
    for (const Item& item : ranges_.items_of(range)) item.version->is_untidy = true;
  };
  // Its copy would only take the job's links.
  if (users_.has_others && move.call_off && world_.up(move.from))
    orders.push_back(*std::exchange(move.call_off, std::nullopt));
  if (work.is_running) return;
  if (move.has_failed || users_.has_others || !world_.keeps(move.from) || !world_.keeps(move.to))
    return settle(move.to);
  const LiveRanges::Items items = ranges_.items_of(range);
  // The latest first, since its copy brings the layers below it.
  const auto next =
      std::ranges::find_if(items, std::bind_front(&Reconciler::is_moved, this, std::cref(move)));
  if (next == items.end() || move.copies_left == 0) {
    // Appends that began before the heir may yet leave a delta on the old holder.
    const auto is_open = [&](uint64_t job) { return users_.live_edits.contains(job); };
    if (!move.writers || std::ranges::none_of(*move.writers, is_open)) settle(move.from);
    return;
  }
  const KeptVersion* payer = first_payer();
  if (payer == nullptr) return;
  --move.copies_left;
  const pb::FileName name = to_name(next->file());
  move.call_off = {payer->job(), {.node = move.from, .counter = copy_counter(name)}};
  move.call_off->command.request.mutable_cancel()->add_tasks(name.id());
  NodeCommand copy = copy_command(name, move.from, move.to, copy_counter(name));
  copy.settled = [this, range](const Outcome& outcome) {
    Work& ended = work_.at(range);
    ended.is_running = false;
    ended.move->has_failed = std::exchange(ended.move->call_off, std::nullopt) && outcome.error;
    if (!outcome.error && !ended.move->writers) ended.move->writers = users_.live_edits;
    to_review_.push_back(range);
  };
  carry(work, copy);
  orders.push_back({payer->job(), std::move(copy)});
}

NodeId Reconciler::heir_of(NodeId holder, const pb::FileName& segment) const {
  if (moving_.empty() || !is_live(to_key(segment))) return kNoNode;
  const RangeId range = ranges_.ranges_of(to_key(segment)).front();
  if (!moving_.contains(range)) return kNoNode;
  const Move& move = *work_.at(range).move;
  if (move.from != holder || !move.writers || move.giver == move.to || !world_.keeps(move.to)) return kNoNode;
  // If the holder that stays has rewritten the range since, an append would wait for a whole copy.
  const auto stays = [&](NodeId node) {
    return node != holder && node != move.to && world_.keeps(node) && world_.copy_sets.apart(node, move.to) &&
           (index_.files(move.to).contains(to_key(segment)) || index_.shares_layers(node, segment, move.to));
  };
  return std::ranges::any_of(index_.holders(segment), stays) ? move.to : kNoNode;
}

}  // namespace prefixsort
