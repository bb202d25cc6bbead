// Sends a sequence of catalog requests to a simulated cluster, which must then still serve a client.
#include "base/assert.h"
#include "fuzz/random_value.h"
#include "simulation_support/simulated_cluster.h"

namespace neap::fuzz {
namespace {

using Requests = std::vector<catalog::Request>;

std::string generate_input(Random& random) {
  Requests requests(100);
  for (catalog::Request& request : requests) {
    randomize_value(random, request);
  }
  return format_input(encode(requests));
}

bool run_input(std::string_view input) {
  Requests requests;
  try {
    requests = decode<Requests>(parse_input(input));
  } catch (const DecodeError&) {
    return false;
  }
  SimulatedCluster cluster({.site_count = 2});
  const bool is_stable = cluster.wait_until_stable();
  NEAP_ASSERT(is_stable);
  SimulatedClient& client = cluster.add_client();
  for (catalog::Request& request : requests) {
    client.start_timed_request(std::move(request), std::chrono::seconds(1))();
  }
  client.put_item("written after the requests", "value");
  return true;
}

}  // namespace

const Target kRequestsTarget{"requests", generate_input, run_input, 2'000};

}  // namespace neap::fuzz
