#include "cli/port_reservations.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

namespace neap::cli {
namespace {

// 800 independent random draws from the port range would repeat a port 14 times on average.
TEST(PortReservationsTest, NeverReturnsAReservedPort) {
  std::array<PortReservations, 800> owners;
  std::set<uint16_t> ports;
  for (PortReservations& owner : owners) {
    ports.insert(owner.reserve_free_port());
  }
  EXPECT_EQ(ports.size(), owners.size());
  EXPECT_LT(*ports.rbegin(), 32768);
}

}  // namespace
}  // namespace neap::cli
