subroutine print_depth(depth)
  real :: depth
  write (*, *) depth
end subroutine
