#include "job/copies/reconcilers.h"

#include <algorithm>
#include <ranges>

namespace prefixsort {

Reconcilers::Reconcilers(const World& world, FileIndex& index, size_t copies,
                         std::function<void(const FileKey&)> loosened)
    : world_(world), index_(index), copies_(copies), loosened_(std::move(loosened)) {
  index.listen(std::bind_front(&Reconcilers::pass_on, this));
}

KeptVersion& Reconcilers::add(StoredVersion subject) {
  follow_nodes();
  const uint64_t job = subject.record.id();
  std::shared_ptr<Reconciler>& table =
      subject.is_table() ? tables_[subject.record.spec().table()] : loads_[job];
  if (!table) table = std::make_shared<Reconciler>(commons_, copies_);
  KeptVersion& version = table->add(std::move(subject), index_.of_job(job));
  for (const uint64_t maker : version.subject().files | std::views::keys) {
    if (version.subject().is_table()) by_maker_[maker] = table;
  }
  return version;
}

void Reconcilers::remove(const KeptVersion& version) {
  Reconciler& table = version.table();
  const bool is_table = version.subject().is_table();
  const std::string name = version.subject().record.spec().table();
  const uint64_t job = version.job();
  for (const FileKey& file : table.remove(version)) loosened_(file);
  if (table.versions().empty()) is_table ? tables_.erase(name) : loads_.erase(job);
}

std::vector<std::shared_ptr<Reconciler>> Reconcilers::all() const {
  std::vector<std::shared_ptr<Reconciler>> found;
  found.reserve(tables_.size() + loads_.size());
  std::ranges::copy(tables_ | std::views::values, std::back_inserter(found));
  std::ranges::copy(loads_ | std::views::values, std::back_inserter(found));
  return found;
}

std::vector<Reconciler::Order> Reconcilers::advance() {
  std::vector<Reconciler::Order> orders;
  for (const std::shared_ptr<Reconciler>& table : all()) {
    for (Reconciler::Order& order : table->advance()) {
      order.command.settled = [alive = std::weak_ptr(table),
                               settled = std::move(order.command.settled)](const Outcome& outcome) {
        if (!alive.expired()) settled(outcome);
      };
      orders.push_back(std::move(order));
    }
  }
  return orders;
}

Reconciler* Reconcilers::of_table(const std::string& name) const {
  return tables_.contains(name) ? tables_.at(name).get() : nullptr;
}

std::shared_ptr<Reconciler> Reconcilers::of(const FileKey& file) const {
  const uint64_t job = std::get<0>(file);
  if (std::get<pb::Kind>(file) == pb::KIND_CHUNK) return loads_.contains(job) ? loads_.at(job) : nullptr;
  const auto found = by_maker_.find(job);
  return found == by_maker_.end() ? nullptr : found->second.lock();
}

bool Reconcilers::names(uint64_t job) const {
  const auto table = of({job, pb::KIND_SEGMENT, 0, 0});
  return loads_.contains(job) || (table && std::ranges::any_of(table->versions(), [&](KeptVersion* version) {
                                    return version->subject().files.contains(job);
                                  }));
}

void Reconcilers::pass_on(const FileKey& file, bool is_gone) {
  const auto [job, kind, id, serial] = file;
  if (kind == pb::KIND_LAYER) return;  // its node looks after it
  if (!is_gone) loosened_(file);
  // An upload's chunks are left over once its job has made a version, and a dataset may have damaged files.
  if (const auto table = of({job, pb::KIND_SEGMENT, 0, 0})) table->note_change(file, is_gone);
  if (const auto load = of({job, pb::KIND_CHUNK, 0, 0})) load->note_change(file, is_gone);
}

void Reconcilers::follow_nodes() {
  if (std::exchange(world_version_, world_.version) == world_.version) return;
  standings_.resize(world_.nodes.size());
  for (NodeId node = 0; node < standings_.size(); ++node) {
    const std::pair standing(world_.up(node), world_.keeps(node));
    if (std::exchange(standings_[node], standing) == standing) continue;
    for (const FileKey& file : index_.files(node) | std::views::keys) pass_on(file, false);
  }
  const bool has_new_layout = copy_sets_ != world_.copy_sets;
  if (has_new_layout) copy_sets_ = world_.copy_sets;
  for (const auto& table : all()) table->note_nodes(has_new_layout);
}

}  // namespace prefixsort
