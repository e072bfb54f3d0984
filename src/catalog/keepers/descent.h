#pragma once

#include <optional>

#include "catalog/keepers/quorum.h"

namespace prefixsort {

// A cluster that is restored or cloned leaves two histories of one founding, and the higher stamp may be of
// the one that was abandoned. They are told apart by their gaps and by the terms that they have passed
// through. Machines that return with their memory fork within a term, which shows in the sequence numbers.

// Orders the states of one history. A founding begins after all that was written before it had a name.
struct Age {
  Age() = default;
  Age(Stamp last, const std::string& config) : is_named(parse_config(config).founding() != 0), stamp(last) {}
  explicit Age(const keeper::Answer& answer) : Age(to_stamp(answer.stamp()), answer.config()) {}
  auto operator<=>(const Age&) const = default;

  bool is_named = false;
  Stamp stamp;
};

struct CatalogState {
  Stamp stamp;
  keeper::Config config;
};

// The keeper with the newest records. One that has found rot still names its last write, but could not hand
// it over, so a sound one goes first. There must be an answer.
const KeeperAnswers::value_type& newest_of(const KeeperAnswers& answers);

bool has_sound_keeper(const KeeperAnswers& answers);

// Of the write that follows `last` in one term. Its low bits count the writes, and its high bits keep up with
// the clock, so that a history which is written after a rollback passes the one that was abandoned. Besides
// that, the clock can only make a leader wait.
uint64_t next_sequence(uint64_t last, int64_t unix_ms);
void add_gap(keeper::Config& config, Stamp after, uint64_t epoch, int64_t unix_ms);
// Notes the term that begins with the write `first`.
void add_term(keeper::Config& config, Stamp first);
// Whether the history of `config` has passed through the last term of `other`, as far back as it remembers.
bool has_last_term_of(const keeper::Config& config, const keeper::Config& other);

// Whether one keeper writes alone under `config`. Its history may then be no more than that machine's
// snapshot.
bool has_sole_keeper(const keeper::Config& config);
// Whether such a history has given up a keeper that has written since. Disks that were gone could not have.
bool has_writes_since_gap(const keeper::Config& config, const keeper::Answer& answer);

// Keepers of two histories, where nothing shows which is in use.
struct Fork {
  NodeSet higher;  // empty if only etcd has that history
  NodeSet lower;
};
struct Sifted {
  bool has_discounted = false;
  bool has_discounted_etcd = false;
  std::optional<Fork> undecided;
};
// Makes the keepers that have the highest stamps, but of a history that is not in use, count as emptied
// disks. etcd may be of that history too.
Sifted discount_other_histories(KeeperAnswers& answers, CatalogState in_etcd);

}  // namespace prefixsort
